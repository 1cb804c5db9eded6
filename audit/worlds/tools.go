package main

// The commands, the HTTP routes and the documents' examples. They are tried on small clusters of their own, outside the record.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// side is a cluster of three.
type side struct {
	*world
	home      string
	addresses []string
	running   [3]*process
	access    []string // The options by which a command gets in.
}

func (w *world) aside(label string, open bool) *side {
	w.note("tools", "%s", label)
	s := &side{world: w, home: filepath.Join(w.dir, label)}
	args := append([]string{"init", "--out", s.home}, s.enrol()...)
	if s.access = []string{"--endpoints", strings.Join(s.addresses, ",")}; open {
		args = append(args, "--open")
	} else {
		s.access = append(s.access, "--credentials", filepath.Join(s.home, "root"))
	}
	w.mustCLI(args...)
	s.up(0, 1, 2)
	w.expect(w.within(patience, func() bool { code, _ := s.command("append", "--key", "first", "v"); return code == 0 }), "a cluster of three takes an append")
	return s
}

// enrol gives the three their addresses, and returns the options that name them.
func (s *side) enrol() (options []string) {
	for i := range s.running {
		s.addresses = append(s.addresses, loopback(restorePort+10+i).String())
		options = append(options, "--member", fmt.Sprintf("s%d=%s,%s", i, loopback(restorePort+i), s.addresses[i]))
	}
	return options
}

func (s *side) file(i int, name string) string {
	return filepath.Join(s.home, fmt.Sprint("s", i), name)
}

func (s *side) up(set ...int) {
	for _, i := range set {
		s.running[i] = s.spawn(fmt.Sprint(filepath.Base(s.home), i), true, "serve", "--config", s.file(i, "config.toml"))
	}
}

func (s *side) send(signal syscall.Signal, set ...int) {
	for _, i := range set {
		if s.running[i].Process.Signal(signal); signal == syscall.SIGKILL {
			<-s.running[i].Done
		}
	}
}

var sideFollower = loopback(restorePort + 21).String()

func (s *side) follow() *process {
	return s.spawn(filepath.Base(s.home)+"-follower", true, "follow", "--open", "--data", filepath.Join(s.home, "copy"), "--listen", sideFollower, "--sources", strings.Join(s.addresses, ","))
}

// shake pauses or kills any of the replicas, so many times.
func (s *side) shake(times int, calm float64) {
	for range times {
		some := s.rng.Perm(3)[:1+s.rng.IntN(3)]
		if s.hold(0.3, calm); s.coin() {
			s.send(syscall.SIGSTOP, some...)
			s.hold(0.3, 1.5)
			s.send(syscall.SIGCONT, some...)
		} else {
			s.send(syscall.SIGKILL, some...)
			s.hold(0, 1)
			s.up(some...)
		}
	}
}

func (s *side) end() { s.send(syscall.SIGKILL, 0, 1, 2); os.RemoveAll(s.home) }

func (s *side) command(args ...string) (code int, text string) {
	text, err := s.cli(append(args, s.access...)...)
	if exit, ok := err.(*exec.ExitError); ok {
		code = exit.ExitCode()
	}
	return code, text
}

// web returns the status, or 0, and the body. The headers come as names and values in turn.
func web(config *tls.Config, method, url, body string, headers ...string) (int, string) {
	req := must(http.NewRequest(method, url, strings.NewReader(body)))
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	req.Host = cmp.Or(req.Header.Get("Host"), req.Host)
	res, err := (&http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer res.Body.Close()
	text, _ := io.ReadAll(res.Body)
	return res.StatusCode, string(text)
}

func badRequests(w *world) {
	s := w.aside("requests", true)
	defer s.end()
	v1, long := "http://"+s.addresses[0]+"/v1", strings.Repeat
	batch := func(n int, write string) string { return `{"writes":[` + long(write+",", n-1) + write + `]}` }
	for _, r := range []struct {
		want               int
		method, path, body string
	}{
		{200, "PUT", "/keys/" + long("k", 4096), "v"}, {400, "PUT", "/keys/" + long("k", 4097), "v"},
		{200, "PUT", "/keys/a", long("v", 1<<20)}, {400, "PUT", "/keys/a", long("v", 1<<20+1)},
		{200, "POST", "/log", batch(1000, `{"value":"v"}`)}, {400, "POST", "/log", batch(1001, `{"value":"v"}`)},
		{200, "POST", "/log", batch(4, `{"value":"`+long("v", 1e6)+`"}`)}, {400, "POST", "/log", batch(5, `{"value":"`+long("v", 1e6)+`"}`)},
		{200, "POST", "/leases", `{"key":"l","ttl_ms":86400000}`}, {400, "POST", "/leases", `{"key":"m","ttl_ms":86400001}`},
		{400, "POST", "/leases", `{"key":"m","ttl_ms":999}`}, {400, "POST", "/leases", `{"key":"","ttl_ms":1000}`},
		{400, "PUT", "/keys/a?ifat=1", "v"}, {400, "PUT", "/keys/a?holding=0", "v"}, {400, "PUT", "/keys/a?holding=", "v"}, {400, "PUT", "/keys/a?if_at=", "v"},
		{400, "PUT", "/keys/a?if_at=1&if_at=2", "v"}, {400, "PUT", "/keys/a?id=", "v"}, {400, "DELETE", "/keys/a", "v"}, {400, "GET", "/keys/a?fresh=true", ""}, {400, "GET", "/keys/a", "v"},
		{400, "POST", "/log", `{"writes":[{"key":"","value":"v"}]}`}, {400, "POST", "/log", `{"writes":[{"key":"a","value":"v","lease":0}]}`},
		{400, "POST", "/log", `{"writes":[{"key":"a","value":"v","more":1}]}`}, {400, "POST", "/log", `{"writes":[{"value":"v"}],"condition":[]}`},
		{400, "POST", "/log", `{"writes":[{"key":"a","value":"v","delete":true}]}`}, {400, "POST", "/log", `{"writes":[{"value":"v","value_base64":"dg=="}]}`},
		{400, "POST", "/log", `{"writes":[{"value":"v"}]}{"writes":[{"value":"w"}]}`}, {400, "POST", "/log", `{"writes":[{"value":"v"}],"writes":[{"value":"w"}]}`},
	} {
		got, text := web(nil, r.method, v1+r.path, r.body)
		w.probe("D10", got == r.want, "%s %.40s with %.70q gets %d (%d %.100s)", r.method, r.path, r.body, r.want, got, text)
	}
	for _, header := range [][]string{{"Origin", "http://page.example"}, {"Origin", "null"}, {"Host", "page.example"}, {"Host", "127.0.0.1.page.example"}, {"Host", "localhost.page.example"}} {
		for _, request := range []string{"GET /v1/keys/first", "PUT /v1/keys/page", "POST /quorumline.v1.Log/Append"} {
			method, path, _ := strings.Cut(request, " ")
			body := map[string]string{"POST": string(out{}.bytes(2, out{}.text(1, "page").text(2, "v")).framed())}[method]
			got, _ := web(nil, method, "http://"+s.addresses[0]+path, body, append(header, "Content-Type", "text/plain")...)
			w.probe("D54", got >= 400, "%s with %v is refused (%d)", request, header, got)
		}
	}
	code, _ := s.command("get", "page")
	w.probe("D54", code == 3, "no page has written (%d)", code)

	ctx, last, gap, head := w.briefly(6*time.Second), w.now(), Time(0), true
	direct(ctx, s.addresses[0]).stream(ctx, "Log/Subscribe", bytes.NewReader(out{}.num(1, 1).text(2, "none/").framed()), func(m in) bool {
		gap, last, head = max(gap, w.now()-last), w.now(), head && m.num(5) > 1000
		return true
	})
	gap = max(gap, w.now()-last)
	w.probe("D19", gap < 1500*time.Millisecond && head, "an idle subscription gets the head (%v) every second (%v)", head, gap)
}

// alertsMetrics asks a replica and a follower, both with TLS, for every metric that the alerts name.
func alertsMetrics(w *world) {
	s := w.aside("metrics", false)
	defer s.end()
	defer s.followWithTLS()()
	_, follower := web(s.root(), "GET", "https://"+sideFollower+"/metrics", "")
	_, replica := web(s.root(), "GET", "https://"+s.addresses[0]+"/metrics", "")
	for _, metric := range regexp.MustCompile(`quorumline_\w+`).FindAllString(project("deploy/alerts.yml"), -1) {
		page := map[bool]string{true: follower, false: replica}[strings.HasPrefix(metric, "quorumline_follower_")]
		w.probe("D62", regexp.MustCompile(`(?m)^(# TYPE )?`+metric+`\b`).MatchString(page), "the alerts' %s exists", metric)
	}
}

func project(path string) string {
	return string(must(os.ReadFile(filepath.Join(os.Getenv("CHECK_PROJECT"), path))))
}

func starts(w *world) {
	s := w.aside("starts", true)
	defer s.end()
	mute := func(promise, when string, set ...int) {
		for _, i := range set {
			code, _ := s.cli("append", "--key", "wrong", "v", "--timeout", "3s", "-e", s.addresses[i])
			_, err := strconv.Atoi(code)
			w.probe(promise, err != nil, "%s, replica %d takes no append", when, i)
			ready, _ := web(nil, "GET", "http://"+s.addresses[i]+"/readyz", "")
			live, _ := web(nil, "GET", "http://"+s.addresses[i]+"/livez", "")
			w.probe("D62", ready == 503 && live == 200, "%s, replica %d is live (%d) and not ready (%d)", when, i, live, ready)
		}
	}
	s.send(syscall.SIGKILL, 0, 1, 2)
	s.up(0)
	copyAt := loopback(restorePort + 20).String()
	follower := w.spawn("starts-follower", true, "follow", "--open", "--data", filepath.Join(s.home, "copy"), "--listen", copyAt, "--sources", s.addresses[0])
	defer follower.Process.Kill()
	for _, at := range []string{s.addresses[0], copyAt} { // A closed port proves nothing, either way.
		w.within(patience, func() bool { got, _ := web(nil, "GET", "http://"+at+"/livez", ""); return got != 0 })
	}
	mute("D33", "alone since its start", 0)
	for _, at := range []string{s.addresses[0], copyAt} {
		got, _ := web(nil, "GET", "http://"+at+"/v1/keys/first?stale=true", "")
		w.probe("D33", got != 0 && got != 200 && got != 404, "an unverified replica and its follower answer no stale read (%d)", got)
	}
	for _, i := range []int{1, 2} {
		ensure(os.RemoveAll(s.file(i, "data")))
		ensure(os.Mkdir(s.file(i, "data"), 0o700))
		s.up(i)
		code := s.running[i].Exits(patience)
		w.probe("D29", code > 0, "serve refuses an empty folder (%d)", code)
		s.send(syscall.SIGKILL, i)
		w.mustCLI("rejoin", "--config", s.file(i, "config.toml"))
		s.up(i)
	}
	w.hold(8, 8)
	mute("D29", "with two disks of three lost", 0, 1, 2)
}

// locks stops the whole cluster under two holders. Both must give up within 0.9 of the time to live, counted from then at the latest.
func locks(w *world) {
	s := w.aside("locks", true)
	defer s.end()
	lock := func(key, script string) *process {
		return w.spawn("lock", true, append(append([]string{"lock", key, "--ttl", "4s"}, s.access...), "--", "sh", "-c", script)...)
	}
	code := lock("a", "exit 42").Exits(patience)
	w.probe("D25", code == 42, "lock passes on its command's exit code (%d)", code)
	pulse := filepath.Join(s.home, "pulse")
	holder := lock("a", "trap '' TERM; (setsid sh -c 'while touch "+pulse+"; do sleep 0.02; done' &); sleep 100")
	keeper := w.spawn("lease", true, append([]string{"lease", "acquire", "b", "--ttl", "4s", "--keep"}, s.access...)...)
	if w.hold(6, 7); !w.expect(holder.Running() && keeper.Running(), "two locks are held") {
		return
	}
	s.send(syscall.SIGSTOP, 0, 1, 2)
	deadline := time.Now().Add(3600 * time.Millisecond)
	code = keeper.Exits(time.Until(deadline) + 200*time.Millisecond)
	w.probe("D24", code == 9, "a kept lease is given up in time in total silence (%d)", code)
	code = holder.Exits(patience)
	time.Sleep(time.Until(deadline) + time.Second)
	late := must(os.Stat(pulse)).ModTime().Sub(deadline)
	w.probe("D25", code == 9 && late < 200*time.Millisecond, "lock exits with 9 (%d), and its command's daemon is dead in time (%v late)", code, late)
}

// commandsUnderFaults holds the exit codes of hasty appends against the log, and against what one `tail -f` printed.
func commandsUnderFaults(w *world) {
	s := w.aside("commands", true)
	defer s.end()
	tail := w.spawn("tail", true, append([]string{"tail", "-f", "--json", "--from", "1", "--timeout", "5m"}, s.access...)...)
	defer tail.Process.Kill()
	ctx, stop := context.WithCancel(w.ctx)
	var group sync.WaitGroup
	var codes sync.Map
	for writer := range 6 {
		group.Go(func() {
			for n := 0; sleep(ctx, 50*time.Millisecond); n++ {
				value := fmt.Sprintf("<%d.%d>", writer, n)
				code, _ := s.command("append", value, "--timeout", []string{"20ms", "200ms", "2s"}[rand.N(3)])
				codes.Store(value, code)
			}
		})
	}
	s.shake(12, 1)
	stop()
	group.Wait()
	for i := range s.running {
		w.hold(2, 2)
		s.send(syscall.SIGSTOP, i)
		began := w.now()
		code, _ := s.command("append", "beside a pause")
		w.probe("D61", code == 0 && w.now()-began < 2*time.Second, "an append passes a paused replica within 2 s (%d, %v)", code, w.now()-began)
		s.send(syscall.SIGCONT, i)
	}
	s.command("append", "<last>")
	_, log := s.command("read", "--json", "--from", "1")
	for value, code := range codes.Range {
		times := strings.Count(log, value.(string))
		w.probe("D59", code == 0 && times == 1 || code == 5 && times == 0 || code == 6 && times <= 1, "%s exited with %d, and is in the log %d times", value, code, times)
	}
	values := func(text string) string { return fmt.Sprint(regexp.MustCompile(`<[\w.]+>`).FindAllString(text, -1)) }
	w.probe("D60", w.within(patience, func() bool { return values(string(must(os.ReadFile(filepath.Join(w.out, "tail.log"))))) == values(log) }),
		"tail -f has printed each entry once and in order")
}

// documents runs the commands of the README and of api.md as they stand, each page against a new `quorumline dev`.
func documents(w *world) {
	bin := filepath.Join(w.dir, "bin")
	ensure(os.Mkdir(bin, 0o700))
	ensure(os.Symlink(*binaryPath, filepath.Join(bin, "quorumline")))
	for _, page := range []string{"README.md", "docs/api.md"} {
		w.note("tools", "%s", page)
		dev := w.commandOn(w.ctx, "dev", []string{"dev"})
		dev.Dir = must(os.MkdirTemp(w.dir, "dev"))
		ensure(dev.Start())
		w.probe("D63", w.within(patience, direct(w.briefly(patience), "127.0.0.1:7401").ready), "quorumline dev starts")
		env := []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "Q=http://127.0.0.1:7401/v1"}
		for _, line := range regexp.MustCompile(`(?m)^(?:    )?((?:\w+=\$\()?(?:quorumline|curl) .*?)(?:  +# (\{.*\})?.*)?$`).FindAllStringSubmatch(project(page), -1) {
			if line[1] == "quorumline dev" { // It was started above.
				continue
			}
			limit := map[bool]string{false: "30", true: "2"}[strings.Contains(line[1], "tail -f") || strings.Contains(line[1], "curl -N")]
			script := strings.Replace(line[1], "curl", "curl -sf", 1)
			variable, _, assigns := strings.Cut(script, "=$(")
			if assigns {
				script += ` && printf %s "$` + variable + `"`
			}
			shell := exec.Command("timeout", limit, "sh", "-c", script)
			shell.Env = env
			text, err := shell.CombinedOutput()
			if assigns {
				env = append(env, variable+"="+string(text))
			}
			ok := err == nil || limit == "2" && shell.ProcessState.ExitCode() == 124 && len(text) > 0
			w.probe("D63", ok && strings.Contains(string(text), line[2]), "%s works as shown (%v: %.200s)", line[1], err, text)
		}
		dev.Process.Signal(syscall.SIGINT)
		dev.Wait()
	}
}

// tenants has three services take all the quota and all the connections that they can. A fourth must still get its share, and get in.
func tenants(w *world) {
	s := w.aside("tenants", false)
	defer s.end()
	const quota, size, share = 2000000, 10000, 2000000 / (2 * 4)
	s.command("quota", "set", "--cluster", "--live-bytes", fmt.Sprint(quota))
	var services []*tls.Config
	for i := range 4 {
		folder := filepath.Join(s.home, fmt.Sprint("t", i))
		w.mustCLI("certify", filepath.Base(folder), "--cluster", s.home, "--out", folder)
		code, text := s.command("rights", "set", filepath.Base(folder), "--write", fmt.Sprint(i, "/"))
		w.expect(code == 0, "a service gets its rights (%s)", text)
		services = append(services, credentials(folder))
	}
	write := func(i int, key, value string) int {
		got, _ := web(services[i], "PUT", "https://"+s.addresses[0]+"/v1/keys/"+key, value)
		return got
	}
	for i := range services {
		taken, got := 0, 200
		for ; got == 200 && taken <= quota; taken += size {
			got = write(i, fmt.Sprintf("%d/%07d", i, taken), strings.Repeat("v", size-64-9))
		}
		w.probe("D40", got == 507 && taken-size >= share, "service %d gets its share before it is refused (%d bytes, %d)", i, taken-size, got)
		got = write(i, fmt.Sprint((i+1)%4, "/0000000"), "v")
		w.probe("D52", got == 403, "a service cannot write under another's prefix (%d)", got)
	}
	var group sync.WaitGroup
	ctx, stop := context.WithCancel(w.ctx)
	for hog := range 4 {
		group.Go(func() {
			for n := 0; n < 1500 && ctx.Err() == nil; n++ {
				conn, err := net.DialTimeout("tcp", s.addresses[0], time.Second)
				if err != nil {
					continue
				}
				context.AfterFunc(ctx, func() { conn.Close() })
				if hog > 1 { // The others never begin their handshakes.
					tls.Client(conn, services[0]).HandshakeContext(w.briefly(time.Second))
				}
			}
		})
	}
	group.Wait()
	got := write(3, "3/0000000", "v")
	w.probe("D56", got == 200, "a service writes beside 6,000 connections of another and of strangers (%d)", got)
	w.probe("D56", getsIn(credentials(filepath.Join(s.home, "root")), s.addresses[0]), "root gets in beside them")
	stop()
}
