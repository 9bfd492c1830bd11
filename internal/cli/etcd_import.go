package cli

import (
	"context"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
)

// etcdUserVariable holds NAME:PASSWORD, as it does for etcdctl.
const etcdUserVariable = "ETCDCTL_USER"

// etcdSourceOptions select the source of namespace create --from-etcd.
type etcdSourceOptions struct {
	endpoints []string
	files     transport.TLSInfo
}

func (o *etcdSourceOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.endpoints, "from-etcd", nil, "import the keys and leases of the etcd with these `ENDPOINTS`")
	flags.StringVar(&o.files.TrustedCAFile, "etcd-cacert", "", "`FILE` with the certificate authority of --from-etcd")
	flags.StringVar(&o.files.CertFile, "etcd-cert", "", "`FILE` with the client certificate for --from-etcd")
	flags.StringVar(&o.files.KeyFile, "etcd-key", "", "`FILE` with the key of --etcd-cert")
}

func (o *etcdSourceOptions) hasFiles() bool { return !o.files.Empty() || o.files.TrustedCAFile != "" }

func (o *etcdSourceOptions) importNamespace(
	ctx context.Context, store *client.Client, name string, options bulk.ConversionOptions,
) (_ *client.Namespace, err error) {
	if len(o.endpoints) == 0 {
		return nil, newUsageError("--from-etcd is empty; it must list the endpoints of etcd")
	}
	config := clientv3.Config{Context: ctx, Endpoints: o.endpoints, DialTimeout: store.GetTimeout(), Logger: zap.NewNop()}
	config.Username, config.Password, _ = strings.Cut(os.Getenv(etcdUserVariable), ":")
	if o.hasFiles() {
		if config.TLS, err = o.files.ClientConfig(); err != nil {
			return nil, newUsageError("--etcd-cacert, --etcd-cert or --etcd-key is invalid: %v", err)
		}
	}
	etcd, err := clientv3.New(config)
	if err != nil {
		return nil, client.ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"connect to etcd at %s: %v", strings.Join(o.endpoints, ","), err))
	}
	defer etcd.Close() //nolint:errcheck // The connection has only read.
	return bulk.ImportEtcd(ctx, store, name, etcd.ActiveConnection(), options)
}
