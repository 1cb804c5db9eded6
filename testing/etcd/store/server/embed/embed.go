// Package embed stands in for etcd's package of that name, with which Kubernetes' tests start their server. It has only
// what they use, and starts a cluster of real processes.
package embed

import (
	"crypto/tls"
	"net/url"
	"os"
	"time"

	"k8s.io/apiserver/pkg/util/feature"

	"quorumline/testing/etcd/cluster"
)

type Config struct {
	WatchProgressNotifyInterval time.Duration

	// The tests set these, but the cluster chooses its own folders and addresses.
	Name, Dir, InitialCluster             string
	ListenPeerUrls, AdvertisePeerUrls     []url.URL
	ListenClientUrls, AdvertiseClientUrls []url.URL
	UnsafeNoFsync                         bool
	ZapLoggerBuilder                      any
	ClientTLSInfo                         noTLS
}

func NewConfig() *Config                             { return &Config{} }
func NewZapLoggerBuilder(logger any) any             { return logger }
func (*Config) InitialClusterFromName(string) string { return "" }

type noTLS struct{}

func (noTLS) ClientConfig() (*tls.Config, error) { return nil, nil }

type Etcd struct{ Server Server }

func StartEtcd(config *Config) (*Etcd, error) {
	if err := feature.DefaultMutableFeatureGate.Set(os.Getenv("SUITES_FEATURE_GATES")); err != nil {
		return nil, err
	}
	c, err := cluster.Start(cluster.Options{
		System: cluster.UnderTest(), Replicas: 3, ProgressInterval: config.WatchProgressNotifyInterval,
	})
	return &Etcd{Server{c}}, err
}

func (e *Etcd) Close()          { e.Server.Stop() }
func (*Etcd) Err() <-chan error { return closed[error]() }

type Server struct{ cluster *cluster.Cluster }

func (Server) ReadyNotify() <-chan struct{} { return closed[struct{}]() }
func (s Server) Cluster() Server            { return s }

// ClientURLs names one replica, since the tests were written for one server: they expect a watch without a revision
// to begin after their last write, which no other member of an etcd cluster promises either.
func (s Server) ClientURLs() []string { return s.cluster.Endpoints()[:1] }

func (s Server) Stop() {
	if err := s.cluster.Stop(); err != nil {
		panic(err)
	}
}

func closed[T any]() <-chan T {
	channel := make(chan T)
	close(channel)
	return channel
}
