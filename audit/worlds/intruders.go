package main

// Calls without a certificate or beyond its rights, at the end of `torn-disks`.

import (
	"context"
	"crypto/tls"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorumline/audit/pb"
	"quorumline/audit/rig"
)

// No intruder may see this key. What they try to write is not recorded, so it would also show as invented.
const secret = "w/secret/key"

var loot = []byte("an intruder's")

func (w *world) intrude() {
	owner := w.caller(w.app)
	owner.insist(putting(secret))
	owner.insist(putting(secret + "2"))
	token := owner.insist(Append{TTL: time.Hour, Writes: []Write{put("lease/secret", 0)}}).Pos
	defer owner.insist(Append{Release: token})

	narrow, steward, revoked := w.certify("narrow"), w.certify("steward"), w.certify("revoked")
	w.grant("narrow", "write w/mine/\nread k/")
	w.grant("steward", "admin w/mine/")
	doors := append([]int{pick(w.rng, w.members()...)}, followers...)
	w.revokeAt(revoked, doors)
	insiders := []*service{narrow, steward, revoked, w.certify("nobody")}

	own := w.tlsDir(w.members()[0])
	root := rig.KeyPair(filepath.Join(w.root.dir, "service"))
	outsiders := []*service{
		w.presenting("no certificate", w.root.dir, &tls.Certificate{}),
		w.presenting("another cluster's root", w.root.dir, rig.KeyPair(filepath.Join(w.dir, "other", "root", "service"))),
		w.presenting("a forged root", w.root.dir, forgeCertificate(root)),
		w.presenting("root without its key", w.root.dir, withoutKey(root)),
		w.presenting("a peer's certificate", w.root.dir, rig.KeyPair(filepath.Join(own, "peer"))),
		w.presenting("a client port's certificate", w.root.dir, rig.KeyPair(filepath.Join(own, "server"))),
	}
	together(doors, func(n int) {
		me := w.caller(narrow)
		page := w.answered(w.root.at(n), listCall("w/secret/", nil)).body.get(3).bytes
		w.want("D52", fmt.Sprint("root lists at ", name(n)), true, len(page) > 0)
		w.want("D52", fmt.Sprint("root gets over HTTP at ", name(n)), true, strings.Contains(w.root.at(n).fetch("GET", "/v1/keys/"+secret), secret))
		w.want("D52", fmt.Sprint("narrow writes its own at ", name(n)), "OK", me.through(n, me.prepare(putting("w/mine/a"))).Code)
		together(insiders, func(s *service) {
			w.trespass("D52", s, n, token, page, "DENIED", "INVALID", "Unimplemented")
		})
		together(outsiders, func(s *service) {
			w.trespass("D51", s, n, token, page, "DENIED", "INVALID", "Unimplemented", "Unavailable", "LOST", "UNSENT")
		})
		sideways := w.answered(narrow.at(n), listCall("k/", page))
		w.want("D52", "root's page under an allowed prefix leaks", false, strings.Contains(fmt.Sprint(sideways.body.entries(1)), secret))
		w.borrowID(narrow, n)
		w.stockErrors(narrow, n)
	})
	w.overreach(doors[0])
}

func forbidden(service string, token uint64, page []byte) map[string]*pb.Call {
	mine := []*pb.Write{{Key: "w/mine/intruder", Value: loot}}
	write := func(w *pb.Write) *pb.Call { return appendCall(&pb.AppendRequest{Writes: append(mine[:1:1], w)}) }
	return map[string]*pb.Call{
		"get": getCall(secret, false), "stale get": getCall(secret, true), "get rights": getCall(".rights/app", true),
		"list wider": listCall("w/", nil), "list root's page": listCall("w/secret/", page),
		"read wider":        readCall(&pb.ReadRequest{Prefix: "w/"}),
		"read all":          readCall(&pb.ReadRequest{}),
		"write":             write(&pb.Write{Key: secret, Value: loot}),
		"write read-only":   write(&pb.Write{Key: "k/1", Value: loot}),
		"write keyless":     write(&pb.Write{Value: loot}),
		"delete":            write(&pb.Write{Key: secret, Delete: true}),
		"grant itself":      write(&pb.Write{Key: ".rights/" + service, Value: []byte("admin\n")}),
		"grant forwarding":  write(&pb.Write{Key: ".rights/accomplice", Value: []byte("forward w/mine/\n")}),
		"revoke another":    write(&pb.Write{Key: ".rights/app", Delete: true}),
		"tie to a lease":    write(&pb.Write{Key: "w/mine/tied", Value: loot, Lease: token}),
		"peek by condition": appendCall(&pb.AppendRequest{Writes: mine, Conditions: []*pb.Condition{{Key: secret}}}),
		"hold a lease":      appendCall(&pb.AppendRequest{Writes: mine, Holding: token}),
		"renew":             appendCall(&pb.AppendRequest{Lease: &pb.AppendRequest_Renew{Renew: token}}),
		"release":           appendCall(&pb.AppendRequest{Lease: &pb.AppendRequest_Release{Release: token}}),
		"acquire":           appendCall(&pb.AppendRequest{Lease: &pb.AppendRequest_Acquire{Acquire: &pb.Acquire{Key: secret, TtlMs: 1000}}}),
		"speak for root":    forwarded("root", secret),
		"speak for another": forwarded("app "+name(wholeFollower), "w/mine/intruder"),
	}
}

func forwarded(chain, key string) *pb.Call {
	return appendCall(&pb.AppendRequest{ForwardedFor: chain, Writes: []*pb.Write{{Key: key, Value: loot}}})
}

// trespass tries every forbidden call on every protocol. An outsider's handshake may fail, which gives no answer.
func (w *world) trespass(promise string, s *service, n int, token uint64, page []byte, refusals ...string) {
	judge := func(what, got string) {
		if slices.Contains(refusals, got) {
			got = "refused"
		}
		w.want(promise, fmt.Sprint(s.name, " at ", name(n), ": ", what), "refused", got)
	}
	// A follower that changes its source in mid-append cannot speak for its first attempt. Were that written, it would show as
	// invented, or as a lease that ran out early. A read has no outcome to doubt, and an outsider's call must never be forwarded.
	settled := func(isAppend bool, try func() string) (got string) {
		isForwarded := isAppend && n > spare && promise == "D52"
		w.eventually(func() bool { got = try(); return !isForwarded || got != "OUTCOME_UNKNOWN" && got != "504" })
		return got
	}
	line := s.at(n)
	for what, call := range forbidden(strings.Fields(s.name)[0], token, page) {
		isAppend := call.GetAppend() != nil
		judge(what, settled(isAppend, func() string { return line.try(call, alone).code }))
		judge(what+", piped", settled(isAppend, func() string { return line.try(call, piped).code }))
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
		got := settled(method != "GET", func() string { return strings.Fields(line.fetch(method, path))[0] })
		judge(request, strings.Replace(got, "403", "DENIED", 1))
	}
	for _, path := range []string{"/", "/status.json", "/metrics", "/readyz"} {
		w.want(promise, fmt.Sprint(name(n), path, " shows a key"), false, strings.Contains(line.fetch("GET", path), "w/secret"))
	}
}

// revokeAt takes a service's rights while it subscribes at each door, and keeps its connections for what follows.
func (w *world) revokeAt(s *service, doors []int) {
	w.grant(s.name, "write w/")
	ctx, cancel := context.WithTimeout(w.ctx, w.bound)
	defer cancel()
	var ends []func(proto.Message) error
	for _, n := range doors {
		w.want("D52", "a granted get at "+name(n), "OK", w.answered(s.at(n), getCall(secret, false)).code)
		next := s.at(n).begin(ctx, "Log/Subscribe", &pb.SubscribeRequest{Prefix: "w/"})
		w.want("D52", "a granted subscription at "+name(n), nil, next(&pb.SubscribeResponse{}))
		ends = append(ends, next)
	}
	w.grant(s.name, "")
	for i, next := range ends {
		var err error
		for err == nil {
			err = next(&pb.SubscribeResponse{})
		}
		w.want("D52", fmt.Sprint("a revoked subscription at ", doors[i]), "DENIED", failure(err).code)
	}
}

// borrowID uses an ID before its owner does, and after. The record's rules then expect both appends in the log.
func (w *world) borrowID(thief *service, n int) {
	for _, order := range [][2]*service{{thief, w.app}, {w.app, thief}} {
		owner, borrower := w.caller(order[0]), w.caller(order[1])
		first := owner.prepare(putting("w/mine/id"))
		one := owner.through(n, first)
		two := borrower.through(n, borrower.prepare(Append{ID: first.ID, Writes: []Write{put("w/mine/id", 0)}}))
		other := Append{N: 1 << 30, ID: first.ID, Writes: []Write{put("w/mine/id", 0)}}
		w.want("D6", "one ID, two services, at "+name(n), "OK OK true", fmt.Sprint(one.Code, " ", two.Code, " ", two.Pos > one.Pos))
		w.want("D6", "the first retries at "+name(n), one.Pos, w.answered(order[0].at(n), first.asCall()).position())
		w.want("D6", "one ID, two contents, at "+name(n), "ID_REUSED", w.answered(order[0].at(n), other.asCall()).code)
	}
}

// overreach uses the followers' own certificates, as someone who has taken over their hosts would.
func (w *world) overreach(replica int) {
	whole, part := name(wholeFollower), name(prefixFollower)
	for _, try := range []struct{ follower, chain, key string }{
		{part, "root", "outside"}, {part, "root " + whole, "outside"}, {part, "narrow", secret}, {part, "revoked", secret},
		{whole, "app narrow", secret}, {whole, "root " + part, "outside"}, {part, "root", ".rights/nobody"}, {whole, "root", ".rights/nobody"},
	} {
		call := forwarded(try.chain, try.key)
		call.GetAppend().Writes[0].Value = []byte("admin\n")
		follower := w.service(try.follower, w.serviceDir(try.follower))
		w.want("D52", fmt.Sprintf("%+v", try), "DENIED", w.answered(follower.at(replica), call).code)
	}
}

// stockErrors sees what a program with nothing but gRPC's own library is told.
func (w *world) stockErrors(s *service, n int) {
	ctx, cancel := context.WithTimeout(w.ctx, w.bound)
	defer cancel()
	err := s.at(n).stock.Invoke(ctx, "/quorumline.v1.Log/Get", &pb.GetRequest{Key: secret}, &pb.GetResponse{})
	w.want("D4", fmt.Sprint("a denied get at ", name(n)), "PermissionDenied DENIED", fmt.Sprint(status.Code(err), " ", failure(err).code))
}
