package cli

import (
	"os"
	"strings"

	"github.com/spf13/pflag"
)

// tlsFlag is one of the flags that name the files of mutual TLS.
type tlsFlag struct {
	name, variable, usage string
	path                  *string
}

func (o *globalOptions) listTLSFlags() []tlsFlag {
	return []tlsFlag{
		{"tls-ca", "CUTLINE_TLS_CA", "`FILE` with the trusted authorities", &o.tls.CAFile},
		{"tls-cert", "CUTLINE_TLS_CERT", "`FILE` with the certificate of this client or node", &o.tls.CertFile},
		{"tls-key", "CUTLINE_TLS_KEY", "`FILE` with the key of that certificate", &o.tls.KeyFile},
	}
}

func (o *globalOptions) addTLSFlags(flags *pflag.FlagSet) {
	for _, flag := range o.listTLSFlags() {
		flags.StringVar(flag.path, flag.name, "", flag.usage+" (default $"+flag.variable+")")
	}
}

func (o *globalOptions) resolveTLSFlags(flags *pflag.FlagSet) {
	for _, flag := range o.listTLSFlags() {
		if !flags.Changed(flag.name) {
			*flag.path = os.Getenv(flag.variable)
		}
	}
}

// formatTLSExports returns a line of shell that sets the variables of the flags, after a newline,
// or nothing without TLS.
func (o *globalOptions) formatTLSExports() (line string) {
	if !o.tls.IsSet() {
		return ""
	}
	for _, flag := range o.listTLSFlags() {
		line += " " + flag.variable + "='" + strings.ReplaceAll(*flag.path, "'", `'\''`) + "'"
	}
	return "\nexport" + line
}
