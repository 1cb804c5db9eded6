package main

// Failing and holding a replica's calls to its disk. A seccomp filter hands each of them to us first.

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const meddleArgument = "--exec-meddled"

// diskCalls has the calls of x86-64 that name a file, by a descriptor or, if path is not -1, by that argument.
var diskCalls = map[int32]struct {
	kind string
	path int
}{
	0: {"read", -1}, 17: {"read", -1}, 19: {"read", -1}, 295: {"read", -1}, 217: {"list", -1}, 332: {"stat", 1}, 137: {"stat", 0},
	1: {"write", -1}, 18: {"write", -1}, 20: {"write", -1}, 296: {"write", -1}, 74: {"sync", -1}, 75: {"sync", -1},
	77: {"resize", -1}, 285: {"resize", -1}, 82: {"rename", 0}, 264: {"rename", 1}, 316: {"rename", 1},
	84: {"remove", 0}, 87: {"remove", 0}, 263: {"remove", 1}, 83: {"create", 0}, 257: {"open", 1},
}

// An ailment strikes some kinds of call under a part of the data folder. It holds them until it ends, unless it has an error to give.
type ailment struct {
	part   string
	kinds  []string // All, if there are none.
	chance float64
	errno  syscall.Errno
	struck atomic.Int64
}

// execMeddled runs in the child. It sends the filter's descriptor to the parent, and becomes the replica.
func execMeddled(args []string) {
	const load, equal, give, allow, notify, noNewPrivileges, seccomp, newListener = 0x20, 0x15, 0x06, 0x7fff0000, 0x7fc00000, 38, 317, 8
	runtime.LockOSThread()
	filter := []syscall.SockFilter{{Code: load}}
	for number := range diskCalls {
		filter = append(filter, syscall.SockFilter{Code: equal, Jf: 1, K: uint32(number)}, syscall.SockFilter{Code: give, K: notify})
	}
	filter = append(filter, syscall.SockFilter{Code: give, K: allow})
	program := syscall.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	syscall.RawSyscall6(syscall.SYS_PRCTL, noNewPrivileges, 1, 0, 0, 0, 0)
	listener, _, errno := syscall.RawSyscall(seccomp, 1, newListener, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		panic(errno)
	}
	ensure(syscall.Sendmsg(3, []byte{0}, syscall.UnixRights(int(listener)), nil, 0))
	syscall.Close(3)
	panic(syscall.Exec(args[0], args, os.Environ()))
}

func (w *world) startMeddled(p *process, i int) {
	if runtime.GOARCH != "amd64" {
		panic("this world needs x86-64")
	}
	pair := must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))
	defer syscall.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "")
	p.Path, p.Args, p.ExtraFiles = must(os.Executable()), append([]string{"check", meddleArgument}, p.Args...), []*os.File{theirs}
	ensure(p.Start())
	theirs.Close()
	control := make([]byte, syscall.CmsgSpace(4))
	_, _, _, _, err := syscall.Recvmsg(pair[0], make([]byte, 1), control, syscall.MSG_CMSG_CLOEXEC)
	ensure(err)
	go w.meddle(p, i, must(syscall.ParseUnixRights(&must(syscall.ParseSocketControlMessage(control))[0]))[0])
}

type notification struct {
	id         uint64
	thread     uint32
	_          uint32
	number     int32
	_          uint32
	_          uint64
	parameters [6]uint64
}

// meddle answers a process's calls until it has ended.
func (w *world) meddle(p *process, i, listener int) {
	const receive, send, goOn = 0xc0502100, 0xc0182101, 1
	file := os.NewFile(uintptr(listener), "")
	defer file.Close()
	raw := must(file.SyscallConn())
	answer := func(id uint64, errno syscall.Errno) {
		response := struct {
			id, value uint64
			errno     int32
			flags     uint32
		}{id: id, errno: -int32(errno)}
		if errno == 0 {
			response.flags = goOn
		}
		raw.Control(func(fd uintptr) {
			for ioctl(fd, send, unsafe.Pointer(&response)) == syscall.EINTR {
			}
		})
	}
	for p.Running() {
		var n notification
		if errno := ioctl(uintptr(listener), receive, unsafe.Pointer(&n)); errno != 0 {
			time.Sleep(time.Millisecond)
			continue
		}
		a, kind := w.ailments[i].Load(), diskCalls[n.number].kind
		if kind == "open" && n.parameters[2]&syscall.O_CREAT != 0 {
			kind = "create"
		}
		if a == nil || len(a.kinds) > 0 && !slices.Contains(a.kinds, kind) || rand.Float64() >= a.chance {
			answer(n.id, 0)
			continue
		}
		path := n.path()
		if !strings.HasPrefix(path+"/", w.data(i)+"/"+a.part) {
			answer(n.id, 0)
			continue
		}
		if a.struck.Add(1); a.errno == 0 {
			go func() {
				for w.ailments[i].Load() == a && sleep(w.ctx, 20*time.Millisecond) {
				}
				answer(n.id, 0)
			}()
			continue
		}
		what := fmt.Sprintf("%s of %q gets %q", kind, strings.TrimPrefix(path, w.data(i)), a.errno)
		fmt.Fprintf(p.Stderr, "---- at %.1f s, a %s\n", w.now().Seconds(), what)
		if kind == "sync" || kind == "write" && a.errno != syscall.ENOSPC && a.errno != syscall.EDQUOT {
			p.Failed.CompareAndSwap(nil, &what)
		}
		answer(n.id, a.errno)
	}
}

func (n *notification) path() string {
	at, folder := diskCalls[n.number].path, ""
	if at != 0 {
		folder, _ = os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", n.thread, int32(n.parameters[0])))
	}
	if at < 0 {
		return folder
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", n.thread))
	if err != nil {
		return ""
	}
	defer memory.Close()
	text := make([]byte, 512)
	memory.ReadAt(text, int64(n.parameters[at]))
	if text, _, _ = bytes.Cut(text, []byte{0}); bytes.HasPrefix(text, []byte("/")) {
		return string(text)
	}
	return folder + "/" + string(text)
}

func ioctl(fd, request uintptr, argument unsafe.Pointer) syscall.Errno {
	_, _, errno := syscall.Syscall(syscall.SYS_IOCTL, fd, request, uintptr(argument))
	return errno
}
