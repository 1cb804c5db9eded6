package quorumline

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"quorumline.example/quorumline/internal/limits"
	"quorumline.example/quorumline/internal/pb"
)

const mirrorMagic = "quorumline mirror 1\n"

// mirrorFile has a mirror's keys as of some position, and then each later event. clients/PORTING.md has the format.
// Events are not synced. A crash can cost the last of them, which are then fetched again.
type mirrorFile struct {
	path            string
	keys            *pb.Keys
	lock            *os.File
	appending       *os.File // Nil while the file must be written afresh before it takes another event.
	bytes, bytesMax int64
}

// openMirrorFile fills values and origin. A file that is absent, damaged at its start or of other prefixes gives no session.
func openMirrorFile(path string, keys *pb.Keys, values map[string][]byte, origin *Mark) (f *mirrorFile, session *Session, err error) {
	f = &mirrorFile{keys: keys}
	if f.path, err = filepath.Abs(path); err != nil {
		return nil, nil, err
	}
	if f.lock, err = createPrivate(f.path + ".lock"); err != nil {
		return nil, nil, f.unusable(err)
	}
	if err = lockFile(f.lock); err == nil {
		session, err = f.load(values, origin)
	}
	if err != nil {
		return nil, nil, errors.Join(f.unusable(err), f.close())
	}
	return f, session, nil
}

func (f *mirrorFile) unusable(err error) error {
	return fmt.Errorf("quorumline: cannot use %s: %w", f.path, err)
}

func (f *mirrorFile) close() error {
	f.stopAppending()
	// A child process shares the lock between its fork and its exec, so closing alone might not release it.
	return errors.Join(unlockFile(f.lock), f.lock.Close())
}

func (f *mirrorFile) stopAppending() {
	if f.appending != nil {
		_ = f.appending.Close()
	}
	f.appending = nil
}

func (f *mirrorFile) load(values map[string][]byte, origin *Mark) (session *Session, err error) {
	file, err := os.OpenFile(f.path, os.O_RDWR|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	f.appending = file
	input, header := &records{input: bufio.NewReader(file)}, &pb.SubscribeRequest{}
	if !strings.HasPrefix(mirrorMagic, string(input.upTo(int64(len(mirrorMagic))))) {
		return nil, errors.New("it is not a mirror's file; name another, or delete it")
	}
	if !input.next(header) || !proto.Equal(header.Keys, f.keys) {
		f.stopAppending()
		return nil, input.err
	}
	var event []Entry
	for record := (&pb.SubscribeResponse{}); input.next(record); {
		if event = append(event, entriesOf(record.Entries...)...); record.Part == pb.SubscribeResponse_TAIL {
			if applyEntries(values, event); hasPurge(event) {
				f.bytesMax = 0
			} else if session == nil {
				f.bytesMax = 2*input.read + limits.MirrorSlackBytes
			}
			*origin = markOf(record.Ancestry.GetOrigin())
			session, event, f.bytes = &Session{header.Cluster, record.Position, markOf(record.Mark)}, nil, input.read
		}
	}
	if input.read != f.bytes {
		f.stopAppending()
	}
	return session, input.err
}

func hasPurge(entries []Entry) bool {
	return slices.ContainsFunc(entries, func(entry Entry) bool { return entry.PurgedBy != 0 })
}

// needsRewrite says whether to rewrite before the next append. A purged value must leave the file too.
func (f *mirrorFile) needsRewrite() bool { return f.appending == nil || f.bytes > f.bytesMax }

func (f *mirrorFile) append(entries []Entry, session Session, origin Mark) error {
	written, err := writeEvent(f.appending, slices.Values(entries), session, origin)
	if err != nil {
		_ = f.appending.Truncate(f.bytes) // Part of an event would keep a full disk full.
	}
	if f.bytes += written; err != nil || hasPurge(entries) {
		f.stopAppending()
	}
	return err
}

func (f *mirrorFile) rewrite(values map[string][]byte, session Session, origin Mark) error {
	file, err := createPrivate(f.path + ".part")
	if err != nil {
		return err
	}
	entries := func(yield func(Entry) bool) {
		for key, value := range values {
			if !yield(Entry{Key: key, Value: value}) {
				return
			}
		}
	}
	_, magicErr := file.WriteString(mirrorMagic)
	header, headerErr := writeRecord(file, &pb.SubscribeRequest{Keys: f.keys, Cluster: session.Cluster})
	written, err := writeEvent(file, entries, session, origin)
	if err = errors.Join(magicErr, headerErr, err, file.Sync()); err == nil {
		err = os.Rename(file.Name(), f.path)
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	f.stopAppending()
	written += int64(len(mirrorMagic)) + header
	f.appending, f.bytes, f.bytesMax = file, written, 2*written+limits.MirrorSlackBytes
	return nil
}

// The values may be secrets.
func createPrivate(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
}

func writeEvent(file *os.File, entries iter.Seq[Entry], session Session, origin Mark) (written int64, err error) {
	record, held := &pb.SubscribeResponse{Part: pb.SubscribeResponse_SNAPSHOT}, 0
	for entry := range entries {
		message := &pb.Entry{Key: entry.Key, Value: entry.Value, Deleted: entry.Deleted, PurgedBy: entry.PurgedBy}
		if !utf8.ValidString(entry.Key) {
			message.Key, message.BinaryKey = "", []byte(entry.Key)
		}
		record.Entries = append(record.Entries, message)
		if held += len(entry.Key) + len(entry.Value); held > limits.MirrorRecordBytes {
			bytes, err := writeRecord(file, record)
			if err != nil {
				return 0, err
			}
			written, held, record.Entries = written+bytes, 0, nil
		}
	}
	record.Part, record.Position, record.Mark = pb.SubscribeResponse_TAIL, session.Position, session.Mark.message()
	record.Ancestry = &pb.Ancestry{Origin: origin.message()} // So a record is never empty, not even that of an empty log.
	bytes, err := writeRecord(file, record)
	return written + bytes, err
}

func writeRecord(file *os.File, record proto.Message) (int64, error) {
	bytes, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 8), record)
	if err != nil {
		return 0, err
	}
	binary.LittleEndian.PutUint32(bytes, uint32(len(bytes)-8))
	binary.LittleEndian.PutUint32(bytes[4:], crc32.ChecksumIEEE(bytes[8:]))
	_, err = file.Write(bytes)
	return int64(len(bytes)), err
}

type records struct {
	input io.Reader
	read  int64
	err   error
}

func (r *records) upTo(count int64) []byte {
	bytes, err := io.ReadAll(io.LimitReader(r.input, count))
	r.read, r.err = r.read+int64(len(bytes)), errors.Join(r.err, err)
	return bytes
}

// next is false at the end and at damage, which includes the zeros that a crash can leave.
func (r *records) next(record proto.Message) bool {
	head := r.upTo(8)
	if len(head) < 8 {
		return false
	}
	body := r.upTo(int64(binary.LittleEndian.Uint32(head)))
	return len(body) > 0 && crc32.ChecksumIEEE(body) == binary.LittleEndian.Uint32(head[4:]) && proto.Unmarshal(body, record) == nil
}
