// Package store pins the tests of Kubernetes' etcd3 store. They are built unchanged, with `server/` in place of etcd's server.
package store

import (
	_ "k8s.io/apiserver/pkg/storage/etcd3"
	_ "k8s.io/apiserver/pkg/storage/etcd3/testserver"
)
