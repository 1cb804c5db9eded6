// The etcd server, unchanged, at the version pinned in go.mod. The lab builds this on demand.
package main

import (
	"os"

	"go.etcd.io/etcd/server/v3/etcdmain"
)

func main() {
	etcdmain.Main(os.Args)
}
