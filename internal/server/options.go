package server

import (
	"log/slog"
	"net"
	"net/netip"
	"regexp"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// minBudgetBytes excludes a number of MiB or GiB without its unit.
const minBudgetBytes = 1 << 20

// Options configure a node.
type Options struct {
	Name, Region, Zone string
	DataDirectory      string
	// Listen serves clients, and PeerListen other nodes. MetricsListen may be empty.
	Listen, PeerListen, MetricsListen string
	// AdvertiseHost, if set, replaces the host of Listen and PeerListen in the directory.
	AdvertiseHost string
	// Join lists client endpoints through which an uninitialized node joins a cluster.
	Join []string
	// ClusterID, unless it is empty, is the only cluster that the node may join or belong to. The default is
	// the one that its certificate names.
	ClusterID string
	// TLS, if set, makes every listener require mutual TLS, and enables access control.
	TLS certificates.Files
	// Insecure permits listeners on addresses other than loopback without TLS.
	Insecure bool
	// Profiling serves /debug/pprof/ on MetricsListen.
	Profiling bool
	// LinkFile, if set, holds emulated delays and partitions for peer traffic.
	LinkFile string
	// ReplacementDelay is how long a node must be down until its replicas are replaced, and
	// MoveBytesPerSecond limits the copies that only rebalance. 0 selects the default.
	ReplacementDelay   time.Duration
	MoveBytesPerSecond int64
	// FlushBytes is the size of the writes of a cell per history file. 0 selects the default.
	FlushBytes int64
	// SplitBytes and MergeDelay are MaxCellBytes and MergeDelay of replica.SplitPolicy.
	SplitBytes int64
	MergeDelay time.Duration
	// A zero budget selects the default.
	MemoryBudgetBytes, DiskReserveBytes int64
	// AcceptedTime is node.Config.AcceptedTime.
	AcceptedTime int64
	// MayShrinkRetention is node.Budgets.MayShrinkRetention.
	MayShrinkRetention bool
	Logger             *slog.Logger
}

func newInvalid(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}

// getIdentity validates the options, and returns the node's identity without a disk ID.
func (o *Options) getIdentity() (identity *cutlinev1.NodeIdentity, err error) {
	for _, required := range [][2]string{{"--name", o.Name}, {"--region", o.Region}, {"--zone", o.Zone}, {"--data-dir", o.DataDirectory}} {
		if required[1] == "" {
			return nil, newInvalid("%s is required", required[0])
		}
	}
	if o.MemoryBudgetBytes < 0 || o.DiskReserveBytes < 0 {
		return nil, newInvalid("--memory-budget %d and --disk-reserve %d must not be negative", o.MemoryBudgetBytes, o.DiskReserveBytes)
	}
	for _, budget := range []struct {
		flag      string
		byteCount int64
	}{{"--memory-budget", o.MemoryBudgetBytes}, {"--disk-reserve", o.DiskReserveBytes}} {
		if budget.byteCount != 0 && budget.byteCount < minBudgetBytes {
			return nil, newInvalid("%s is %d bytes; it must be at least 1MiB, so give a unit, as in 8GiB", budget.flag, budget.byteCount)
		}
	}
	if o.Insecure && o.TLS.IsSet() {
		return nil, newInvalid("--insecure excludes --tls-ca, --tls-cert and --tls-key")
	}
	if o.ReplacementDelay != 0 && o.ReplacementDelay < time.Second || o.MoveBytesPerSecond != 0 && o.MoveBytesPerSecond < 1<<20 {
		return nil, newInvalid("--replace-after is %v and --move-bandwidth %d bytes; they must be at least 1s and 1MiB", o.ReplacementDelay, o.MoveBytesPerSecond)
	}
	if o.FlushBytes != 0 && (o.FlushBytes < 1<<10 || o.FlushBytes > 64<<20) {
		return nil, newInvalid("--flush-size is %d bytes; it must be 1KiB to 64MiB", o.FlushBytes)
	}
	if o.SplitBytes != 0 && o.SplitBytes < 4<<20 || o.MergeDelay != 0 && o.MergeDelay < time.Second {
		const format = "--split-size is %d bytes and --merge-after %v; they must be at least 4MiB and 1s"
		return nil, newInvalid(format, o.SplitBytes, o.MergeDelay)
	}
	if o.MetricsListen != "" {
		if _, _, err := o.checkListener("--metrics-listen", o.MetricsListen); err != nil {
			return nil, err
		}
	}
	identity = &cutlinev1.NodeIdentity{Name: o.Name, Region: o.Region, Zone: o.Zone}
	identity.FeatureLevel = uint32(directory.SupportedFeatureLevel)
	if identity.ClientAddress, err = o.getAdvertisedAddress("--listen", o.Listen); err != nil {
		return nil, err
	}
	identity.PeerAddress, err = o.getAdvertisedAddress("--peer-listen", o.PeerListen)
	return identity, err
}

func (o *Options) checkListener(flag, address string) (host, port string, err error) {
	if host, port, err = net.SplitHostPort(address); err != nil {
		return "", "", newInvalid("%s %q is not HOST:PORT", flag, address)
	}
	if parsed, _ := netip.ParseAddr(host); !o.Insecure && !o.TLS.IsSet() && host != "localhost" && !parsed.IsLoopback() {
		return "", "", newInvalid("%s %q is not a loopback address; give --tls-ca, --tls-cert and --tls-key (see `cutline certs`); without TLS it needs --insecure", flag, address)
	}
	return host, port, nil
}

func (o *Options) getAdvertisedAddress(flag, address string) (string, error) {
	host, port, err := o.checkListener(flag, address)
	if err != nil {
		return "", err
	}
	if o.AdvertiseHost != "" {
		host, err = parseAdvertiseHost(o.AdvertiseHost)
		if err != nil {
			return "", err
		}
	}
	parsed, _ := netip.ParseAddr(host)
	portNumber, err := net.LookupPort("tcp", port)
	if host == "" || parsed.IsUnspecified() || err != nil || portNumber == 0 {
		return "", newInvalid("other nodes cannot connect to %s %q; give a port, and a host or --advertise-host",
			flag, address)
	}
	return net.JoinHostPort(host, port), nil
}

// hostNamePattern requires that the last label is not a number, which excludes a mistyped IPv4 address.
var hostNamePattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z_-][\w-]*\.?$`)

// parseAdvertiseHost returns host without the brackets of an IPv6 address. The directory stores the
// result permanently, so a host that no node can dial must be refused before the node joins a cluster.
func parseAdvertiseHost(host string) (string, error) {
	if strings.HasPrefix(host, "[") && strings.HasSuffix(host, "]") {
		unbracketed := host[1 : len(host)-1]
		if parsed, err := netip.ParseAddr(unbracketed); err == nil && parsed.Is6() {
			return unbracketed, nil
		}
	}
	if _, err := netip.ParseAddr(host); err != nil && !hostNamePattern.MatchString(host) {
		return "", newInvalid("--advertise-host %q is not a host name or an IP address without a port", host)
	}
	return host, nil
}
