package main

// Certificates that change while replicas fail.

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"quorumline/audit/rig"
)

// identities has what the load's new connections show and trust, or nil in a world without TLS.
var identities atomic.Pointer[tls.Config]

func credentials(folder string) *tls.Config {
	config := rig.Presenting(folder, rig.KeyPair(filepath.Join(folder, "service")))
	config.ServerName = "127.0.0.1"
	return config
}

func secured(dial func() (net.Conn, error), protocol string) func(context.Context, string, string) (net.Conn, error) {
	return func(context.Context, string, string) (net.Conn, error) {
		conn, err := dial()
		if err != nil {
			return nil, err
		}
		config := identities.Load().Clone()
		config.NextProtos = []string{protocol}
		return struct{ net.Conn }{tls.Client(conn, config)}, nil
	}
}

// getsIn says whether a new connection with these credentials may read.
func getsIn(config *tls.Config, address string) bool {
	web := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	res, err := web.Get("https://" + address + "/v1/keys?prefix=none/&stale=true")
	if err == nil {
		res.Body.Close()
	}
	return err == nil && res.StatusCode == 200
}

// newAuthority takes the steps of security.md, each while three replicas fail. The other four must commit throughout.
func newAuthority(w *world) {
	w.settle("D30")
	old := filepath.Join(w.dir, "nodes")
	next := filepath.Join(w.dir, "authority0")
	for n := 1; ; n++ {
		if _, err := os.Stat(next); err != nil {
			break
		}
		old, next = next, filepath.Join(w.dir, fmt.Sprint("authority", n))
	}
	w.mustCLI("new-authority", "--cluster", old, "--out", next)
	trust := func(file string, folders ...string) {
		for _, folder := range folders {
			ensure(os.WriteFile(filepath.Join(folder, "authority.pem"), must(os.ReadFile(filepath.Join(next, "authority", file))), 0o600))
		}
	}
	folder := func(i int) string { return filepath.Join(w.home(i), "tls") }
	step := func(what string, do func(i int)) {
		bad, good := w.split(3, 3)
		w.note("certificates", "%s", what)
		stop := w.misbehave(bad)
		for _, i := range append(good, bad...) {
			do(i)
			w.hold(0, 0.5)
		}
		w.hold(2, 3)
		w.prove()
		stop()
		w.hold(2, 2)
	}
	trust("authority.pem", filepath.Join(old, "root"))
	thief := credentials(filepath.Join(old, "root"))
	identities.Store(thief)
	step("trust both", func(i int) { trust("authority.pem", folder(i)) })
	heir := credentials(filepath.Join(next, "root"))
	identities.Store(heir)
	step("recertify", func(i int) {
		w.mustCLI("recertify", "--config", filepath.Join(w.home(i), "config.toml"), "--cluster", next)
	})
	step("trust the new one", func(i int) { trust("new.pem", folder(i)) })
	trust("new.pem", filepath.Join(next, "root"), filepath.Join(next, "authority"))
	w.settle("D55")
	for _, i := range w.members() {
		w.probe("D55", w.within(5*time.Second, func() bool { return getsIn(heir, address(i)) }), "the new root gets in at %s", name(i))
		w.probe("D51", !getsIn(thief, address(i)), "the old root is shut out of %s", name(i))
	}

	// Files that are cut short, as by a copy that broke, stop none of the last four.
	gone, rest := w.split(3, 3)
	w.note("certificates", "half a file at each of %v, while %v are down", rest, gone)
	w.kill(gone...)
	for _, i := range rest {
		path := filepath.Join(folder(i), []string{"authority.pem", "peer.pem", "peer.key", "server.pem", "server.key"}[w.rng.IntN(5)])
		whole := must(os.ReadFile(path))
		ensure(os.WriteFile(path, whole[:w.rng.IntN(len(whole)-40)], 0o600))
		defer os.WriteFile(path, whole, 0o600)
	}
	w.hold(3, 3)
	w.prove()
	for _, i := range rest {
		w.probe("D55", getsIn(heir, address(i)), "%s ignores an unusable file", name(i))
	}
	w.heal()
}
