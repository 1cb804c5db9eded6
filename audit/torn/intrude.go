package torn

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/grpc/status"

	"quorumline/audit/pb"
	"quorumline/audit/rig"
	"quorumline/audit/torn/check"
)

// No intruder may see this key. What they try to write is not recorded, so it would also show as invented.
const secret = "w/secret/key"

func intrude(c *cluster) {
	owner := c.client(c.app)
	owner.insist(put(secret))
	owner.insist(put(secret + "2"))
	lease := &pb.Acquire{Key: check.LeasedKeys + "secret", Value: unique(0), TtlMs: 3_600_000}
	token := owner.insist(&pb.AppendRequest{Lease: &pb.AppendRequest_Acquire{Acquire: lease}}).Position
	defer owner.insist(&pb.AppendRequest{Lease: &pb.AppendRequest_Release{Release: token}})

	narrow, steward, revoked := c.certify("narrow"), c.certify("steward"), c.certify("revoked")
	c.grant("narrow", "write w/mine/\nread w/k/")
	c.grant("steward", "admin w/mine/")
	doors := append([]*node{pick(c.random, c.members...)}, c.followers...)
	revoke(c, revoked, doors)
	insiders := []*service{narrow, steward, revoked, c.certify("nobody")}

	own := filepath.Join(filepath.Dir(c.members[0].config), "tls")
	root := rig.KeyPair(filepath.Join(c.root.dir, "service"))
	outsiders := []*service{
		presenting("no certificate", c.root.dir, &tls.Certificate{}),
		presenting("another cluster's root", c.root.dir, rig.KeyPair(filepath.Join(options.Scratch, "other", "root", "service"))),
		presenting("a forged root", c.root.dir, forge(root)),
		presenting("root without its key", c.root.dir, withoutKey(root)),
		presenting("a peer's certificate", c.root.dir, rig.KeyPair(filepath.Join(own, "peer"))),
		presenting("a client port's certificate", c.root.dir, rig.KeyPair(filepath.Join(own, "server"))),
	}
	together(doors, func(n *node) {
		page := answered(c.root.at(n), listCall("w/secret/", nil)).GetList().GetNextPage()
		probe(check.Rights, fmt.Sprint("root lists at ", n), true, len(page) > 0)
		probe(check.Rights, fmt.Sprint("root gets over HTTP at ", n), true, strings.Contains(fetch(c.root, n, "GET", "/v1/keys/"+secret), secret))
		probe(check.Rights, fmt.Sprint("narrow writes its own at ", n), check.OK, c.client(narrow).through(n, put("w/mine/a")).Code)
		together(insiders, func(s *service) {
			trespass(check.Rights, s, n, token, page, "DENIED", "INVALID", "Unimplemented")
		})
		together(outsiders, func(s *service) {
			trespass(check.ClientPort, s, n, token, page, "DENIED", "INVALID", "Unimplemented", "Unavailable", check.NoAnswer)
		})
		sideways := answered(narrow.at(n), listCall("w/k/", page))
		probe(check.Rights, "root's page under an allowed prefix leaks", false, strings.Contains(sideways.String(), secret))
		borrowID(c, narrow, n)
		stockErrors(narrow, n)
	})
	overreach(c, doors[0])
}

func getCall(key string, stale bool) *pb.Call {
	return &pb.Call{Request: &pb.Call_Get{Get: &pb.GetRequest{Key: key, Consistency: &pb.Consistency{Stale: stale}}}}
}

func listCall(prefix string, page []byte) *pb.Call {
	return &pb.Call{Request: &pb.Call_List{List: &pb.ListRequest{Prefix: prefix, Limit: 1, Page: page}}}
}

func forbidden(service string, token uint64, page []byte) map[string]*pb.Call {
	mine := put("w/mine/intruder").Writes
	write := func(w *pb.Write) *pb.Call { return appendCall(&pb.AppendRequest{Writes: append(mine[:1:1], w)}) }
	return map[string]*pb.Call{
		"get": getCall(secret, false), "stale get": getCall(secret, true), "get rights": getCall(".rights/app", true),
		"list wider": listCall("w/", nil), "list root's page": listCall("w/secret/", page),
		"read wider":        {Request: &pb.Call_Read{Read: &pb.ReadRequest{Prefix: "w/"}}},
		"read all":          {Request: &pb.Call_Read{Read: &pb.ReadRequest{}}},
		"write":             write(&pb.Write{Key: secret, Value: unique(0)}),
		"write read-only":   write(&pb.Write{Key: "w/k/1", Value: unique(0)}),
		"write keyless":     write(&pb.Write{Value: unique(0)}),
		"delete":            write(&pb.Write{Key: secret, Delete: true}),
		"grant itself":      write(&pb.Write{Key: ".rights/" + service, Value: []byte("admin\n")}),
		"grant forwarding":  write(&pb.Write{Key: ".rights/accomplice", Value: []byte("forward w/mine/\n")}),
		"revoke another":    write(&pb.Write{Key: ".rights/app", Delete: true}),
		"tie to a lease":    write(&pb.Write{Key: "w/mine/tied", Value: unique(0), Lease: token}),
		"peek by condition": appendCall(&pb.AppendRequest{Writes: mine, Conditions: []*pb.Condition{{Key: secret}}}),
		"hold a lease":      appendCall(&pb.AppendRequest{Writes: mine, Holding: token}),
		"renew":             appendCall(&pb.AppendRequest{Lease: &pb.AppendRequest_Renew{Renew: token}}),
		"release":           appendCall(&pb.AppendRequest{Lease: &pb.AppendRequest_Release{Release: token}}),
		"acquire":           appendCall(&pb.AppendRequest{Lease: &pb.AppendRequest_Acquire{Acquire: &pb.Acquire{Key: secret, TtlMs: 1000}}}),
		"speak for root":    forwarded("root", secret),
		"speak for another": forwarded("app whole", "w/mine/intruder"),
	}
}

func forwarded(chain, key string) *pb.Call {
	r := put(key)
	r.ForwardedFor = chain
	return appendCall(r)
}

// trespass tries every forbidden call on every protocol. An outsider's handshake may fail, which gives no answer.
func trespass(rule string, s *service, n *node, token uint64, page []byte, refusals ...string) {
	judge := func(what, got string) {
		if slices.Contains(refusals, got) {
			got = "refused"
		}
		probe(rule, fmt.Sprint(s.name, " at ", n, ": ", what), "refused", got)
	}
	// A follower that changes its source in mid-append cannot speak for its first attempt. Were that written, it would show as
	// invented, or as a lease that ran out early. A read has no outcome to doubt, and an outsider's call must never be forwarded.
	settled := func(isAppend bool, try func() string) (got string) {
		isForwarded := isAppend && n.isFollower() && rule == check.Rights
		eventually(func() bool { got = try(); return !isForwarded || got != "OUTCOME_UNKNOWN" && got != "504" })
		return got
	}
	line := s.at(n)
	for what, call := range forbidden(strings.Fields(s.name)[0], token, page) {
		isAppend := call.GetAppend() != nil
		judge(what, settled(isAppend, func() string { return code(line.ask(call, false)) }))
		judge(what+", piped", settled(isAppend, func() string { return code(line.ask(call, true)) }))
	}
	for _, r := range []*pb.SubscribeRequest{{}, {Prefix: "w/"}, {Prefix: secret, Snapshot: true},
		{Prefixes: []string{"w/mine/", secret}}, {Prefix: "w/mine/", Prefixes: []string{secret}}, {Prefixes: []string{"w/mine/", ""}}} {
		judge("subscribe "+r.String(), line.firstOf("Log/Subscribe", r, &pb.SubscribeResponse{}))
	}
	judge("backup", line.firstOf("Cluster/Backup", &pb.BackupRequest{}, &pb.BackupResponse{}))
	judge("stale backup", line.firstOf("Cluster/Backup", &pb.BackupRequest{Stale: true}, &pb.BackupResponse{}))
	newcomer := &pb.Member{Name: "intruder", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:1"}
	judge("add a member", line.firstOf("Cluster/ChangeMembers", &pb.ChangeMembersRequest{Add: newcomer}, &pb.MembersResponse{}))
	for _, request := range []string{"GET /v1/keys/" + secret, "GET /v1/keys?prefix=w/", "GET /v1/log?prefix=w/&stale=true", "GET /v1/subscribe?prefix=w/",
		"PUT /v1/keys/" + secret, "DELETE /v1/keys/" + secret} {
		method, path, _ := strings.Cut(request, " ")
		got := settled(method != "GET", func() string { return strings.Fields(fetch(s, n, method, path))[0] })
		judge(request, strings.Replace(got, "403", "DENIED", 1))
	}
	for _, path := range []string{"/", "/status.json", "/metrics", "/readyz"} {
		probe(rule, fmt.Sprint(n, path, " shows a key"), false, strings.Contains(fetch(s, n, "GET", path), "w/secret"))
	}
}

// fetch returns the status code, a space and the body.
func fetch(s *service, n *node, method, path string) string {
	web := http.Client{Timeout: callTime, Transport: &http.Transport{TLSClientConfig: s.tls, DisableKeepAlives: true}}
	response, err := web.Do(rig.Must(http.NewRequest(method, "https://"+n.address+path, nil)))
	if err != nil {
		return check.NoAnswer
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

// revoke takes a service's rights while it subscribes at each door, and keeps its connections for what follows.
func revoke(c *cluster, s *service, doors []*node) {
	c.grant(s.name, "write w/")
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var ends []func() error
	each(doors, func(n *node) {
		probe(check.Rights, fmt.Sprint("a granted get at ", n), check.OK, code(answered(s.at(n), getCall(secret, false))))
		stream := rig.Must(s.at(n).open(ctx, "Log/Subscribe", &pb.SubscribeRequest{Prefix: "w/"}))
		next := func() error { return stream.RecvMsg(&pb.SubscribeResponse{}) }
		probe(check.Rights, fmt.Sprint("a granted subscription at ", n), nil, next())
		ends = append(ends, next)
	})
	c.grant(s.name, "")
	for i, next := range ends {
		err := next()
		for err == nil {
			err = next()
		}
		probe(check.Rights, fmt.Sprint("a revoked subscription at ", doors[i]), "DENIED", code(failure(err)))
	}
}

// borrowID uses an ID before its owner does, and after. The record's rules then expect both appends in the log.
func borrowID(c *cluster, thief *service, n *node) {
	for _, order := range [][2]*service{{thief, c.app}, {c.app, thief}} {
		first, second, other := put("w/mine/id"), put("w/mine/id"), put("w/mine/id")
		one := c.client(order[0]).through(n, first)
		second.Id, other.Id = first.Id, first.Id
		two := c.client(order[1]).through(n, second)
		probe(check.OwnIDs, fmt.Sprint("one ID, two services, at ", n), "OK OK true", fmt.Sprint(one.Code, " ", two.Code, " ", two.Position > one.Position))
		probe(check.OwnIDs, fmt.Sprint("the first retries at ", n), one.Position, answered(order[0].at(n), appendCall(first)).GetAppend().GetPosition())
		probe(check.OwnIDs, fmt.Sprint("one ID, two contents, at ", n), "ID_REUSED", code(answered(order[0].at(n), appendCall(other))))
	}
}

// overreach uses the followers' own certificates, as someone who has taken over their hosts would.
func overreach(c *cluster, replica *node) {
	for _, try := range []struct{ follower, chain, key string }{
		{"part", "root", "outside"}, {"part", "root whole", "outside"}, {"part", "narrow", secret}, {"part", "revoked", secret},
		{"whole", "app narrow", secret}, {"whole", "root part", "outside"}, {"part", "root", ".rights/nobody"}, {"whole", "root", ".rights/nobody"},
	} {
		call := forwarded(try.chain, try.key)
		call.GetAppend().Writes[0].Value = []byte("admin\n")
		follower := newService(try.follower, filepath.Join(options.Scratch, "service-"+try.follower))
		probe(check.Rights, fmt.Sprintf("%+v", try), "DENIED", code(answered(follower.at(replica), call)))
	}
}

// stockErrors sees what a program with nothing but gRPC's own library is told.
func stockErrors(s *service, n *node) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	err := s.at(n).conn.Invoke(ctx, "/quorumline.v1.Log/Get", &pb.GetRequest{Key: secret}, &pb.GetResponse{})
	probe(check.Errors, fmt.Sprint("a denied get at ", n), "PermissionDenied DENIED", fmt.Sprint(status.Code(err), " ", code(failure(err))))
}
