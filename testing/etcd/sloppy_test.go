package etcd

// Random requests as careless clients spell them. etcd takes some of them and refuses others, and we must do the same.

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quorumline/testing/etcd/cluster"
)

const sloppyRequests = 2000

// sloppily runs `send` with random requests, each for etcd and for one replica, and then compares all their keys.
func sloppily(t *testing.T, stream int, send func(p *pair, control, subject string, m method, request proto.Message)) {
	t.Parallel()
	control, subject := start(t, cluster.Etcd, 1, 0).Address(0), start(t, cluster.UnderTest(), 1, 0).Address(0)
	p := &pair{t: t, dice: newDice(stream), errors: map[string]int{}, control: overGRPC(t, control), nodes: []transport{overGRPC(t, subject)}}
	p.call(grantMethod, &pb.LeaseGrantRequest{ID: lastingLease, TTL: 86_400})
	for range sloppyRequests * *rounds {
		// A grant whose ID is misspelled gets one that each system chooses, and a keep-alive's stream has its own script.
		m, request := p.request()
		if m == grantMethod {
			p.call(m, request)
		} else if m.gateway != "" && m != keepAliveMethod && proto.Size(request) < 2000 {
			send(p, control, subject, m, request)
		}
		p.node()
	}
}

func TestDifferentialSloppyGateway(t *testing.T) {
	sloppily(t, 2, func(p *pair, control, subject string, m method, request proto.Message) {
		slips := 1
		body := p.spell(request.ProtoReflect(), &slips)
		if slips > 0 {
			body = fmt.Sprintf(pick(p.dice, "%s", "%s", " \n%s\r\n", "%s}", "%s {}", "%s,", "%s garbage", "\ufeff%s", "[%s]", "%.0snull", "%.9s"), body)
		}
		path := "/v3/" + m.gateway + sometimes(p.dice, 20, pick(p.dice, "?x=1", "?key=YQ==", "/"))
		answer := func(address string) object {
			answer := post(patiently(t), t, "http://"+address+path, []byte(body))()
			if answer["code"] == 3.0 && !strings.HasPrefix(answer["message"].(string), "etcdserver") {
				answer["message"] = "a complaint of the JSON parser"
			}
			return normalize(answer)
		}
		p.expect(method{grpc: path + " " + body}, request, answer(control), answer(subject))
	})
}

// spell writes a message as JSON, with at most so many slips.
func (d *dice) spell(message protoreflect.Message, slips *int) string {
	slip := func(n int) bool {
		does := *slips > 0 && d.oneIn(n)
		if does {
			*slips--
		}
		return does
	}
	var plain map[string]json.RawMessage
	text, _ := protojson.MarshalOptions{UseProtoNames: true, UseEnumNumbers: d.oneIn(2)}.Marshal(message.Interface())
	json.Unmarshal(text, &plain)
	var members []string
	for _, name := range slices.Sorted(maps.Keys(plain)) {
		field, value := message.Descriptor().Fields().ByName(protoreflect.Name(name)), string(plain[name])
		if field.Kind() == protoreflect.MessageKind && field.IsList() {
			var items []string
			for i, list := 0, message.Get(field).List(); i < list.Len(); i++ {
				items = append(items, d.spell(list.Get(i).Message(), slips))
			}
			value = "[" + strings.Join(items, ",") + "]"
			if slip(30) {
				value = pick(d, "null", "[]", "{}", "[null]", "[{}]", items[0], value[:len(value)-1]+",]")
			}
		} else if field.Kind() == protoreflect.MessageKind {
			if value = d.spell(message.Get(field).Message(), slips); slip(30) {
				value = pick(d, "null", "[]", "{}", `""`)
			}
		} else if slip(5) {
			value = d.misspell(field.Kind(), strings.Trim(value, `"`))
		}
		if name = pick(d, name, field.JSONName()); slip(60) {
			members = append(members, fmt.Sprintf("%q:%s", pick(d, name, field.JSONName()), pick(d, value, "null")))
		}
		members = append(members, fmt.Sprintf("%q:%s", name, value))
	}
	if fields := message.Descriptor().Fields(); fields.Len() > 0 && slip(15) {
		unset := fields.Get(d.IntN(fields.Len()))
		members = append(members, pick(d, `"unknown":{"a":[1,null]}`, `"":1`, `"Key":"YQ=="`, `"@type":"x"`, `"n":1e999`, `"é\u0000":"\n"`, fmt.Sprintf("%q:null", unset.Name())))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func (d *dice) misspell(kind protoreflect.Kind, text string) string {
	quoted := strconv.Quote
	if d.oneIn(8) {
		return pick(d, "null", `""`, "[]", "{}")
	}
	switch kind {
	case protoreflect.BytesKind:
		cut := min(2, len(text))
		bare, forURL := strings.TrimRight(text, "="), strings.NewReplacer("+", "-", "/", "_").Replace(text)
		return pick(d, quoted(bare), quoted(forURL), quoted(text+"\n"), quoted(text+"\r\n"), quoted(text[:cut]+"\n"+text[cut:]), quoted(text+"="),
			quoted(bare+"="), quoted(text+" "), quoted(text+text), quoted(bare+"\n"), quoted(strings.Replace(text, "Q=", "R=", 1)), quoted("-/"+text[cut:]), "7")
	case protoreflect.BoolKind:
		return pick(d, `"true"`, "1", "True", "false", "0")
	case protoreflect.EnumKind:
		return pick(d, quoted(text), quoted(strings.ToLower(text)), `"1"`, "1.0", "1e0", "1.5", "-1", "4294967297", "true")
	default:
		return pick(d, text, text+".0", text+"e0", text+"0e-1", text+"E+0", text+".5", quoted(text+".0"), quoted(text+"e0"), quoted(text+".5"), quoted(" "+text),
			quoted(text+" "), quoted("+"+text), quoted("0"+text), "0"+text, quoted("0x1"), "-0", "9223372036854775808", "1e19", "1e+15", "true")
	}
}

// TestDifferentialSloppyGRPC calls with authorities that are none, and with fields from later releases.
func TestDifferentialSloppyGRPC(t *testing.T) {
	connections := map[[2]string]transport{}
	sloppily(t, 3, func(p *pair, control, subject string, m method, request proto.Message) {
		request.ProtoReflect().SetUnknown(pick(p.dice, nil,
			protowire.AppendFixed32(protowire.AppendTag(nil, 98, protowire.Fixed32Type), 1),
			protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1<<63),
			protowire.AppendString(protowire.AppendTag(nil, 1<<28, protowire.BytesType), "\xff"),
			protowire.AppendTag(protowire.AppendTag(nil, 99, protowire.StartGroupType), 99, protowire.EndGroupType)))
		authority := pick(p.dice, "#initially=[http://127.0.0.1:2379;127.0.0.2:2379]", "a:1,b:2", "ipv4%3A127.0.0.1%3A2379", "/run/etcd.sock", "localhost")
		answer := func(address string) []object {
			key := [2]string{address, authority}
			if connections[key] == nil {
				connections[key] = overGRPCWith(t, address, grpc.WithAuthority(authority))
			}
			return p.ask(connections[key], m, request)
		}
		want := answer(control)
		require.NotEmpty(t, want)
		p.expect(method{grpc: fmt.Sprintf("%s at %s with %x", m.grpc, authority, request.ProtoReflect().GetUnknown())}, request, want, answer(subject))
	})
}
