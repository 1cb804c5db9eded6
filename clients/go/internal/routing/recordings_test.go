package routing

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"quorumline.example/quorumline/internal/pb"
)

// This router must make the Rust router's decisions. clients/recordings/README.md describes the files.
func TestRecordings(t *testing.T) {
	paths, _ := filepath.Glob("../../../recordings/*.txt")
	if len(paths) == 0 {
		t.Fatal("clients/recordings holds no recordings")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			recorded := append(strings.Split(strings.TrimSpace(string(must(os.ReadFile(path)))), "\n"), "nothing more")
			p := &player{lines: []string{recorded[0]}}
			p.router = New(number(strings.Fields(recorded[0])[1]), p)
			for at := 1; at < len(recorded); at++ {
				if at == len(p.lines) {
					p.play(recorded[at])
				}
				if p.lines[at] != recorded[at] {
					t.Fatalf("\nclients/recordings/%s:%d: the first difference, after\n%s\nrecorded: %s\n      Go: %s",
						filepath.Base(path), at+1, strings.Join(recorded[max(at-8, 0):at], "\n"), recorded[at], p.lines[at])
				}
			}
		})
	}
}

// player feeds a router recorded inputs, and writes down each with the decisions that it causes.
type player struct {
	router    *Router
	lines     []string
	favourite int
	nextTick  time.Duration
	resting   string
}

func (p *player) play(line string) {
	if line[0] == ' ' || line == "nothing more" {
		p.lines = append(p.lines, "nothing more")
		return
	}
	p.lines = append(p.lines, line)
	words := strings.Fields(line)
	switch now, arguments := parseTime(words[0]), words[2:]; words[1] {
	case "call":
		end := parseTime(arguments[3])
		p.router.HandleOrder(now, Order{
			Request: &pb.Call{Request: &pb.Call_Append{Append: &pb.AppendRequest{}}}, Bytes: number(arguments[1]), Follows: CallID(number(arguments[2])), GiveUpAt: end, NeededBy: end,
			Finish: func(result Result) { p.finish(arguments[0], result) },
		})
	case "doubt":
		p.router.HandleDoubt(now)
	case "fragment":
		p.router.HandleFragment(now, number(arguments[0]))
	case "feed_fragment":
		p.router.HandleFeedFragment(now, number(arguments[0]))
	case "connected":
		p.router.HandleConnected(now, number(arguments[0]), parseTime(arguments[5]), parsePulse(arguments[1:]))
	case "disconnected":
		p.router.HandleDisconnected(number(arguments[0]))
	case "response":
		response := &pb.PipelineResponse{Pulse: parsePulse(arguments[1:])}
		for _, answer := range arguments[5:] {
			response.Answers = append(response.Answers, parseAnswer(answer))
		}
		p.router.HandleResponse(now, number(arguments[0]), response)
	case "tick":
		next := p.router.Tick(now)
		if p.favourite != p.router.Favourite() {
			p.favourite = p.router.Favourite()
			p.decide("favourite %d", p.favourite)
		}
		resting := ""
		for replica, isResting := range p.router.rest.isResting {
			if isResting {
				resting += fmt.Sprint(" ", replica)
			}
		}
		if p.resting != resting {
			p.resting = resting
			p.decide("resting%s", resting)
		}
		if p.nextTick != next {
			p.nextTick = next
			p.decide("next %s", strings.TrimSuffix(fmt.Sprintf("%d.%06d", next/1e6, next%1e6), ".000000"))
		}
	default:
		panic("an unknown input: " + line)
	}
}

func (p *player) decide(format string, arguments ...any) {
	p.lines = append(p.lines, "  "+fmt.Sprintf(format, arguments...))
}

func (p *player) Send(replica int, message *pb.PipelineRequest) {
	verb, tags := "probe", ""
	for _, call := range message.Calls {
		verb, tags = "send", fmt.Sprintf("%s %d.%d", tags, call.Tag>>attemptBits, uint16(call.Tag))
		if call.Backlog {
			tags += "*"
		}
	}
	p.decide("%s %d%s", verb, replica, tags)
}

func (p *player) HangUp(replica int) {
	p.decide("hang_up %d", replica)
}

func (p *player) finish(id string, result Result) {
	doubt := map[bool]string{true: "in_doubt", false: "not_written"}[result.InDoubt]
	switch {
	case result.Answer != nil:
		p.decide("answered %s", id)
	case result.Refusal != nil:
		p.decide("refused %s %s %s", id, result.Refusal.Code, doubt)
	case result.LastRefusal != nil:
		p.decide("gave_up %s %s %s", id, result.LastRefusal.Code, doubt)
	default:
		p.decide("gave_up %s - %s", id, doubt)
	}
}

func parseTime(text string) time.Duration {
	if text == "never" {
		return Never
	}
	return must(time.ParseDuration(text + "ms"))
}

func parsePulse(words []string) *pb.Pulse {
	return &pb.Pulse{
		Serving:        strings.HasPrefix(words[0], "serving"),
		Overloaded:     strings.HasSuffix(words[0], "overloaded"),
		Position:       uint64(number(words[1])),
		ExpectedWaitUs: uint32(number(words[2])),
		Received:       uint64(number(words[3])),
	}
}

func parseAnswer(text string) *pb.Answer {
	parts := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(".=/", r) })
	answer := &pb.Answer{Tag: uint64(number(parts[0])<<attemptBits | number(parts[1]))}
	switch outcome := parts[2]; outcome {
	case "unreadable":
	case "ok":
		answer.Response = &pb.Answer_Append{Append: &pb.AppendResponse{}}
	default:
		code := pb.Error_Code(pb.Error_Code_value[outcome])
		answer.Response = &pb.Answer_Error{Error: &pb.Error{Code: code, RetryAfterMs: uint32(number(parts[3])), NotKept: len(parts) > 4}}
	}
	return answer
}

func number(text string) int {
	return must(strconv.Atoi(text))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
