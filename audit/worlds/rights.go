package main

// Rights in the calls that release 0.2.0 added, revocation at a follower, and certificates that expire. All use clusters of three with TLS.

import (
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// service certifies a service that may write under own/.
func (s *side) service(name string, options ...string) *tls.Config {
	folder := filepath.Join(s.home, name)
	s.mustCLI(append([]string{"certify", name, "--cluster", s.home, "--out", folder}, options...)...)
	code, text := s.command("rights", "set", name, "--write", "own/", "--read", "none/")
	s.expect(code == 0, "a service gets its rights (%s)", text)
	return credentials(folder)
}

// followWithTLS starts a follower that may read and forward everything, and waits until it serves.
func (s *side) followWithTLS() (stop func()) {
	folder := filepath.Join(s.home, "edge")
	s.mustCLI("certify", "edge", "--host", "127.0.0.1", "--cluster", s.home, "--out", folder)
	s.command("rights", "set", "edge", "--all", "forward")
	p := s.spawn(filepath.Base(s.home)+"-follower", true, "follow", "--credentials", folder, "--data", filepath.Join(s.home, "copy"), "--listen", sideFollower, "--sources", strings.Join(s.addresses, ","))
	s.expect(s.within(patience, func() bool { return getsIn(s.root(), sideFollower) }), "a follower with TLS serves")
	return func() { p.Process.Kill(); <-p.Done }
}

func (s *side) root() *tls.Config { return credentials(filepath.Join(s.home, "root")) }

// newCalls has, for one key, a request by each route that can show or change it.
func newCalls(folder string) (calls [][3]string) {
	key := folder + "key"
	coded := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	txn := func(format string) [3]string { return [3]string{"POST", "/v1/txn", fmt.Sprintf(format, key)} }
	etcd := func(method, format string) [3]string {
		return [3]string{"POST", "/v3/kv/" + method, fmt.Sprintf(format, coded(key))}
	}
	return [][3]string{
		{"GET", "/v1/range?key=" + key}, {"GET", "/v1/range?count_only=true&prefix=" + folder}, {"GET", "/v1/history?key=" + key},
		txn(`{"then":[{"read":{"key":%q}}]}`), txn(`{"else":[{"read":{"key":%q}}]}`), txn(`{"if":[{"key":%q,"value":"guess"}],"then":[{"read":{"key":"own/key"}}]}`),
		txn(`{"then":[{"txn":{"then":[{"put":{"key":%q,"value":"v"}}]}}]}`), txn(`{"else":[{"put":{"key":%q,"value":"v"}}]}`),
		etcd("range", `{"key":%q}`), etcd("range", `{"key":%q,"serializable":true}`), etcd("put", `{"key":%q,"prev_kv":true}`),
		etcd("txn", `{"compare":[{"key":%q,"target":"VERSION","version":1}]}`), etcd("txn", `{"failure":[{"request_put":{"key":%q}}]}`),
		{"POST", "/v1/rollback?to_position=1&prefix=" + folder}, {"PUT", "/v1/streams?bytes=100000&prefix=" + folder},
		etcd("deleterange", `{"key":%q,"prev_kv":true}`), {"DELETE", "/v1/range?prefix=" + folder},
	}
}

// rightsInNewCalls makes each call on a service's own key, where it must work, and on another's, where it must be denied.
func rightsInNewCalls(w *world) {
	s := w.aside("rights", false)
	defer s.end()
	s.command("append", "--key", "other/key", "secret")
	s.command("append", "--key", "own/key", "v")
	service := s.service("app")
	defer s.followWithTLS()()
	for _, at := range []string{s.addresses[0], sideFollower} {
		w.expect(w.within(patience, func() bool { return getsIn(service, at) }), "a service gets in at %s", at)
		for folder, want := range map[string]int{"own/": 200, "other/": 403} {
			for _, call := range newCalls(folder) {
				got, text := web(service, call[0], "https://"+at+call[1], call[2])
				w.probe("A58", got == want, "%v at %s gets %d (%d %.150s)", call, at, want, got, text)
			}
		}
		for _, call := range [][3]string{{"POST", "/v1/purge?key=own/key"}, {"POST", "/v1/compact", `{"revision":2}`}, {"POST", "/v3/kv/compaction", `{"revision":2}`},
			{"GET", "/v1/range?prefix=o"}, {"POST", "/v3/kv/range", `{"key":"AA==","range_end":"AA=="}`}, {"POST", "/v3/kv/deleterange", `{"key":"b3duLw==","range_end":"AA=="}`}} {
			got, text := web(service, call[0], "https://"+at+call[1], call[2])
			w.probe("A58", got == 403, "%v at %s is denied (%d %.150s)", call, at, got, text)
		}
	}
	_, value := s.command("get", "other/key")
	w.probe("A58", value == "secret", "the other service's key is unchanged (%.100s)", value)

	got, text := web(s.root(), "POST", "https://"+s.addresses[0]+"/v3/kv/deleterange", `{"key":"AA==","range_end":"AA=="}`)
	code, _ := s.command("get", "other/key")
	w.expect(got == 200 && code == 3, "root deletes every key (%d %.100s)", got, text)
	got, _ = web(service, "PUT", "https://"+sideFollower+"/v1/keys/own/key", "v")
	w.probe("A59", got == 200, "a service and a follower keep their rights after every key is deleted (%d)", got)

	code, text = s.command("certificate", "revoke", filepath.Join(s.home, "app", "service.pem"))
	w.expect(code == 0 && w.within(patience, func() bool {
		got, _ := web(s.root(), "GET", "https://"+sideFollower+"/v1/keys/"+revokedKeys+"?stale=true", "")
		return got == 200
	}), "a follower gets a revocation (%.100s)", text)
	time.Sleep(time.Second)
	w.probe("A37", !getsIn(service, sideFollower), "a follower shuts a revoked key out within a second")
}

// expiry lets a service's certificate run out, and then those of all three replicas.
func expiry(w *world) {
	s := w.aside("expiry", false)
	defer s.end()
	const lifetime = 15 * time.Second
	recertify := func(options ...string) {
		for i := range s.running {
			w.mustCLI(append([]string{"recertify", "--config", s.file(i, "config.toml"), "--cluster", s.home}, options...)...)
		}
	}
	service := s.service("brief", "--lifetime", lifetime.String())
	w.expect(w.within(lifetime, func() bool { return getsIn(service, s.addresses[0]) }), "a service gets in before its certificate expires")
	time.Sleep(lifetime + 2*time.Second)
	w.probe("A38", !getsIn(service, s.addresses[0]) && getsIn(s.root(), s.addresses[0]), "an expired certificate is shut out, and no other")
	w.probe("A38", getsIn(s.service("brief"), s.addresses[0]), "the service gets in with a new one")

	recertify("--lifetime", lifetime.String())
	issued := time.Now()
	time.Sleep(lifetime + 2*time.Second)
	code, _ := s.command("get", "first", "--timeout", "2s")
	w.probe("A38", code != 0, "a client refuses replicas whose certificates have expired")
	s.send(syscall.SIGKILL, 0, 1, 2)
	s.up(0, 1, 2)
	lenient := s.root()
	lenient.Time = func() time.Time { return issued }
	w.probe("A38", w.within(patience, func() bool {
		got, _ := web(lenient, "PUT", "https://"+s.addresses[0]+"/v1/keys/expired", "v")
		return got == 200
	}), "replicas whose certificates have expired restart and commit")
	recertify()
	w.probe("A38", w.within(patience, func() bool { _, value := s.command("get", "expired"); return value == "v" }), "renewed certificates take effect with no restart")
}
