package quorumline

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"quorumline.example/quorumline/internal/limits"
)

// Change is a key's new value, or its end.
type Change struct {
	Key     string
	Value   []byte
	Deleted bool
}

// Mirror is a copy in memory of the keys with some prefixes. It changes by whole requests, in the order of the log.
// If the log has been trimmed past it, or the cluster has been restored, it takes a snapshot, and keeps the old copy
// until that is complete. Any other cluster it refuses with [ErrWrongCluster].
//
// One goroutine calls Next in a loop, and Close at the end. Any may call the other methods. Nobody may change a value.
type Mirror struct {
	keys          Keys
	file          *mirrorFile // Or nil.
	client        *Client
	subscription  *Subscription     // Nil after an error.
	search        *search           // Nil while none runs.
	needsSnapshot bool              // The log cannot bring the copy up to date.
	snapshot      map[string][]byte // What has come of one.
	awaited       *claim            // The oldest that the copy has yet to reach. On a busy log, it may never reach the latest.
	isUnreported  bool              // Next has yet to give the keys that the file had.
	isClosed      bool

	mu      sync.RWMutex // Only Next writes, so it reads without this.
	values  map[string][]byte
	session *Session // Nil until there is a copy.
	origin  Mark     // The oldest mark of the log that any node has shown.
	claim   *claim   // The latest that the position has reached.
}

// OpenMirror does not wait for the cluster. Unless file is empty, the copy outlasts the process there, and is back at
// once after a restart. The mirror has a session of its own, so config.Session counts only while there is no copy.
func OpenMirror(config Config, prefixes []string, file string) (*Mirror, error) {
	if len(prefixes) == 0 {
		return nil, errorf(ErrInvalid, "give at least one prefix")
	}
	m := &Mirror{keys: Prefixes(prefixes...), values: map[string][]byte{}}
	keys, err := m.keys.message()
	if err == nil && file != "" {
		m.file, m.session, err = openMirrorFile(file, keys, m.values, &m.origin)
	}
	if m.isUnreported, m.needsSnapshot = m.session != nil, m.session == nil; err == nil {
		config.Session = *cmp.Or(m.session, &config.Session)
		m.client, err = New(config)
	}
	if err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// Get returns a key's value. For several keys as of one position, use Read.
func (m *Mirror) Get(key string) (value []byte, exists bool) {
	m.Read(func(values map[string][]byte, _ uint64) { value, exists = values[key] })
	return value, exists
}

// Read shows all keys as of one position. The copy waits for look, which must not change or keep the map, or call m.
func (m *Mirror) Read(look func(values map[string][]byte, position uint64)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	look(m.values, cmp.Or(m.session, &Session{}).Position)
}

// IsReady says whether there is a copy yet, from the file or from the cluster. Until then every key seems absent.
func (m *Mirror) IsReady() (isReady bool) {
	m.Read(func(map[string][]byte, uint64) { isReady = m.session != nil })
	return isReady
}

// Position never falls, and it advances while the prefixes are quiet.
func (m *Mirror) Position() (position uint64) {
	m.Read(func(_ map[string][]byte, at uint64) { position = at })
	return position
}

// Staleness says that the copy has every append that was acknowledged longer ago. It is known once a node has confirmed that.
func (m *Mirror) Staleness() (staleness time.Duration, known bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.claim == nil {
		return 0, false
	}
	return m.claim.before.age(), true
}

// Close ends the connections and frees the file. The copy can still be read.
func (m *Mirror) Close() error {
	if m.unsubscribe(); m.client != nil {
		_ = m.client.Close()
	}
	file := m.file
	if m.file, m.isClosed = nil, true; file == nil {
		return nil
	}
	return file.close()
}

// Next moves the copy on, and returns what has changed, in order. Nothing else moves the copy.
//
// The first call gives every key. Later ones return at least every second, with no changes if the prefixes are quiet, but
// wait through any outage. Ending the context loses nothing, and nor does an error, after which you may call it again.
func (m *Mirror) Next(ctx context.Context) ([]Change, error) {
	if m.isClosed {
		return nil, ErrClosed
	} else if m.isUnreported {
		m.isUnreported = false
		return changesBetween(nil, m.values), nil
	}
	changes, err := m.advance(ctx)
	if err != nil && err != ctx.Err() {
		m.unsubscribe()
	}
	return changes, err
}

func (m *Mirror) advance(ctx context.Context) ([]Change, error) {
	for {
		event, err := m.receive(ctx)
		switch {
		case errors.Is(err, ErrTrimmed) || errors.Is(err, errRestored):
			m.startOver()
		case err != nil:
			return nil, err
		case event.Kind == SnapshotBegin:
			m.snapshot, m.awaited, m.needsSnapshot = map[string][]byte{}, nil, true
		case event.Kind == Snapshot:
			applyEntries(m.snapshot, event.Entries)
		default:
			changes, err := m.commit(event)
			if m.needsSnapshot || !isFull(err) {
				return changes, err
			}
			// The keys may have shrunk since, and the way there may not fit.
			m.startOver()
		}
	}
}

var errRestored = errors.New("the client is now one of a restored cluster")

func (m *Mirror) receive(ctx context.Context) (Event, error) {
	if m.search == nil {
		m.search = m.startSearch(m.client)
	}
	if m.subscription == nil {
		start := FromSnapshot()
		if !m.needsSnapshot {
			start = FromPosition(m.session.Position + 1)
		}
		m.subscription = m.client.Watch(start, Watch{Keys: m.keys, isMirrors: true}).WithProgress()
	}
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.search.over, cancel)()
	for m.search.over.Err() == nil {
		event, err := m.subscription.Next(waiting)
		if errors.Is(err, ErrWrongCluster) {
			// The search has the last word.
			rest(waiting, limits.HeartbeatInterval/4)
		} else if err == nil || err != waiting.Err() {
			return event, err
		}
		if ctx.Err() != nil {
			return Event{}, ctx.Err()
		}
	}
	found := m.search
	if m.search = nil; found.err != nil {
		return Event{}, found.err
	}
	client, err := New(m.client.config(found.session))
	if err == nil {
		_ = m.client.Close()
		m.client = client
	}
	return Event{}, cmp.Or(err, errRestored)
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// commit writes the file first, so that after an error the copy is as it was.
func (m *Mirror) commit(event Event) (changes []Change, err error) {
	session, origin := m.client.Session(), m.origin
	if told := markOf(m.subscription.ancestry.GetOrigin()); told.Position > 0 && (origin.Position == 0 || told.Position < origin.Position) {
		origin = told
	}
	if session.Position = event.Position; m.file != nil {
		if err := m.save(event, session, origin); err != nil {
			return nil, m.file.unusable(err)
		}
	}
	if event.Kind == SnapshotEnd {
		changes = changesBetween(m.values, m.snapshot)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.session, m.origin, m.needsSnapshot = &session, origin, false; event.Kind == SnapshotEnd {
		m.values, m.snapshot = m.snapshot, nil
	} else {
		changes = applyEntries(m.values, event.Entries)
	}
	var unreached *claim
	for _, claim := range []*claim{m.subscription.claim, m.awaited} {
		if claim != nil && claim.head > session.Position {
			unreached = claim
		} else if claim != nil && (m.claim == nil || claim.before.age() < m.claim.before.age()) {
			m.claim = claim
		}
	}
	m.awaited = unreached
	return changes, nil
}

func (m *Mirror) save(event Event, session Session, origin Mark) error {
	if event.Kind == SnapshotEnd {
		return m.file.rewrite(m.snapshot, session, origin)
	} else if m.file.needsRewrite() {
		if err := m.file.rewrite(m.values, *m.session, origin); err != nil {
			return err
		}
	}
	return m.file.append(event.Entries, session, origin)
}

func (m *Mirror) startOver() {
	m.unsubscribe()
	m.needsSnapshot = true
}

func (m *Mirror) unsubscribe() {
	if m.subscription != nil {
		m.subscription.Close()
	}
	m.subscription, m.snapshot, m.awaited = nil, nil, nil
}

// applyEntries returns those that made a difference.
func applyEntries(values map[string][]byte, entries []Entry) (changes []Change) {
	for _, entry := range entries {
		old, existed := values[entry.Key]
		if entry.Deleted && existed {
			delete(values, entry.Key)
			changes = append(changes, Change{Key: entry.Key, Deleted: true})
		} else if !entry.Deleted && (!existed || !bytes.Equal(old, entry.Value)) {
			values[entry.Key] = entry.Value
			changes = append(changes, Change{Key: entry.Key, Value: entry.Value})
		}
	}
	return changes
}

func changesBetween(before, after map[string][]byte) []Change {
	changes := make([]Change, 0, max(len(after)-len(before), 0))
	for key := range before {
		if _, exists := after[key]; !exists {
			changes = append(changes, Change{Key: key, Deleted: true})
		}
	}
	for key, value := range after {
		if old, existed := before[key]; !existed || !bytes.Equal(old, value) {
			changes = append(changes, Change{Key: key, Value: value})
		}
	}
	return changes
}
