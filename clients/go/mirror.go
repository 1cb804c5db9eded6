package quorumline

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
)

// Change is a key's new value, or its end.
type Change struct {
	Key     string
	Value   []byte
	Deleted bool
}

// Mirror is a copy in memory of the keys with some prefixes. It changes by whole requests, in the order of the log.
// If the log has been trimmed past it, or the cluster has been restored, it takes a snapshot, and keeps the old copy
// until that is complete.
//
// One goroutine calls Next in a loop, and Close at the end. Any may call the other methods. Nobody may change a value.
type Mirror struct {
	config       Config
	keys         Keys
	file         *mirrorFile // Or nil.
	client       *Client
	subscription *Subscription     // Nil after an error.
	snapshot     map[string][]byte // What has come of one.
	awaited      *claim            // The oldest that the copy has yet to reach. On a busy log, it may never reach the latest.
	isUnreported bool              // Next has yet to give the keys that the file had.
	isClosed     bool

	mu      sync.RWMutex // Only Next writes, so it reads without this.
	values  map[string][]byte
	session *Session // Nil until there is a copy.
	claim   *claim   // The latest that the position has reached.
}

// OpenMirror does not wait for the cluster. Unless file is empty, the copy outlasts the process there, and is back at
// once after a restart. The mirror has a session of its own, so config.Session counts only while there is no copy.
func OpenMirror(config Config, prefixes []string, file string) (*Mirror, error) {
	if len(prefixes) == 0 {
		return nil, errorf(ErrInvalid, "give at least one prefix")
	}
	m := &Mirror{config: config, keys: Prefixes(prefixes...), values: map[string][]byte{}}
	keys, err := m.keys.message()
	if err == nil && file != "" {
		m.file, m.session, err = openMirrorFile(file, keys, m.values)
	}
	if m.isUnreported = m.session != nil; err == nil {
		err = m.resume()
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
	m.disconnect()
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
		m.disconnect()
	}
	return changes, err
}

func (m *Mirror) advance(ctx context.Context) ([]Change, error) {
	if m.subscription == nil {
		if err := m.resume(); err != nil {
			return nil, err
		}
	}
	for {
		event, err := m.subscription.Next(ctx)
		switch {
		case errors.Is(err, ErrTrimmed):
			err = m.connect(m.client.Session(), FromSnapshot())
		case errors.Is(err, ErrWrongCluster):
			err = m.connect(Session{}, FromSnapshot())
		case err != nil:
		case event.Kind == SnapshotBegin:
			m.snapshot, m.awaited = map[string][]byte{}, nil
		case event.Kind == Snapshot:
			applyEntries(m.snapshot, event.Entries)
		case event.Kind == SnapshotEnd && event.Position < m.Position():
			// A restore goes on from a higher position. A cluster that was founded afresh must not empty the copy.
			err = errorf(ErrWrongCluster, "the addresses lead to another cluster, which is only at position %d, and so was not "+
				"restored from this copy's; correct them, or begin a new copy", event.Position)
		default:
			return m.commit(event)
		}
		if err != nil {
			return nil, err
		}
	}
}

// commit writes the file first, so that after an error the copy is as it was.
func (m *Mirror) commit(event Event) (changes []Change, err error) {
	session := m.client.Session()
	if session.Position = event.Position; m.file != nil {
		if err := m.save(event, session); err != nil {
			return nil, m.file.unusable(err)
		}
	}
	if event.Kind == SnapshotEnd {
		changes = changesBetween(m.values, m.snapshot)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.session = &session; event.Kind == SnapshotEnd {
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

func (m *Mirror) save(event Event, session Session) error {
	if event.Kind == SnapshotEnd {
		return m.file.rewrite(m.snapshot, session)
	} else if m.file.needsRewrite() {
		if err := m.file.rewrite(m.values, *m.session); err != nil {
			return err
		}
	}
	return m.file.append(event.Entries, session)
}

func (m *Mirror) resume() error {
	if m.session == nil {
		return m.connect(m.config.Session, FromSnapshot())
	}
	return m.connect(*m.session, FromPosition(m.session.Position+1))
}

func (m *Mirror) connect(session Session, start Start) (err error) {
	m.disconnect()
	config := m.config
	config.Session = session
	if m.client, err = New(config); err == nil {
		m.subscription = m.client.Watch(start, Watch{Keys: m.keys, withoutMeta: true}).WithProgress()
	}
	return err
}

func (m *Mirror) disconnect() {
	if m.subscription != nil {
		m.subscription.Close()
		_ = m.client.Close()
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
