package main

// Two open bugs make a query name a position within a request. Each has a rule of its own, so that it hides no other breach of A32.
// These rules take only the position off A32's hands: it still holds the keys and the revision against the position that is named.

import (
	"slices"
	"strings"
)

const takenForAPage, shortOfTheEnd = "A32/224+245", "A32/268"

var openBugs = []string{takenForAPage, shortOfTheEnd}

func isOpenBug(promise string) bool { return slices.Contains(openBugs, promise) }

var openBugRules = []modelRule{
	{takenForAPage, "a query without is_next_page sees a whole transaction (224, 245)", positionRule(takenForAPage), func(f forger) bool {
		l := f.m.ledger
		return f.answerWhere("query", func(q *Request, a Answer) bool {
			return l.wasMovedOn(q, a) && isPut(nil, l.entry(*q.AtPosition))
		}, func(q *Request, a *Answer) {
			q.Txn = &Txn{Then: []Op{{Kind: "read", Keys: Span{Kind: oneKey, Start: l.entry(*q.AtPosition).Key}}}}
			q.NextPage, a.Pos = nil, *q.AtPosition
		})
	}},
	{shortOfTheEnd, "a query names its request's last position (268)", positionRule(shortOfTheEnd), func(f forger) bool {
		l := f.m.ledger
		return f.answerWhere("query", func(q *Request, a Answer) bool {
			return l.wasMovedOn(q, a) && !q.Txn.looksAt(l.entry(a.Pos).Key)
		}, func(q *Request, a *Answer) { q.NextPage, a.Pos, a.Lacks = new(false), a.Pos-1, []uint64{a.Pos} })
	}},
}

// positionRule objects to the wrong positions that count against one promise.
func positionRule(promise string) func(*model, *ledger, *tally) {
	return func(m *model, l *ledger, t *tally) {
		m.answers("query", func(q *Request, a Answer) {
			if a.Code == "OK" && q.AtPosition != nil {
				t.require(m.brokenByPosition(q, a) != promise, "%v asked node %d for %d, and got %d in place of %d", q, a.Node, *q.AtPosition, a.Pos, l.meantBy(q))
			}
		})
	}
}

// brokenByPosition names the one promise that an answer's position breaks, or none if it is right.
func (m *model) brokenByPosition(q *Request, a Answer) string {
	switch asked, meant := *q.AtPosition, m.ledger.meantBy(q); {
	case a.ByNew && a.Pos == meant, a.ByOld && a.Pos == asked: // 0.2.0 promised the position itself.
		return ""
	case a.ByNew && a.Pos == asked && m.looksLikeAPage(q):
		return takenForAPage
	case a.ByNew && asked <= a.Pos && a.Pos < meant && m.ledger.lacksTheRest(q, a):
		return shortOfTheEnd
	}
	return "A32"
}

// meantBy is the last position of the request that a query names, unless the query says that it is a next page.
func (l *ledger) meantBy(q *Request) uint64 {
	meant := *q.AtPosition
	for (q.NextPage == nil || !*q.NextPage) && l.entry(meant).Continued {
		meant++
	}
	return meant
}

// wasMovedOn says whether a query within a request had to get that request's last position, and did.
func (l *ledger) wasMovedOn(q *Request, a Answer) bool {
	return a.Code == "OK" && !a.ByOld && q.AtPosition != nil && a.Pos > *q.AtPosition && a.Pos == l.meantBy(q)
}

// looksLikeAPage says whether a query lacks is_next_page, and only reads from a key that exists at its position.
// No batch has pages, but only those from cluster version 3 on can be told from a transaction.
func (m *model) looksLikeAPage(q *Request) bool {
	if q.NextPage != nil || len(q.Txn.If) > 0 || len(q.Txn.Then) != 1 {
		return false
	}
	op, batch := q.Txn.Then[0], m.splits(*q.AtPosition, "")
	return op.Kind == "read" && !op.CountOnly && op.Keys.Kind != byPrefix && m.ledger.latest(op.Keys.Start, *q.AtPosition).Pos != 0 &&
		(batch == nil || batch.Start < m.Upgraded)
}

// lacksTheRest says whether the node lacks the entry after the one that it names, and the rest of the request leaves the query's keys alone.
// Followers' snapshots leave out entries without a key.
func (l *ledger) lacksTheRest(q *Request, a Answer) bool {
	for p := l.meantBy(q); p > a.Pos; p-- {
		if q.Txn.looksAt(l.entry(p).Key) {
			return false
		}
	}
	next := l.entry(a.Pos + 1)
	return slices.Contains(a.Lacks, next.Pos) || a.Node > spare && next.Key == "" || a.Node == prefixFollower && !strings.HasPrefix(next.Key, "k/")
}

func (t *Txn) looksAt(key string) bool {
	return slices.ContainsFunc(t.If, func(c Compare) bool { return c.Keys.covers(key) }) ||
		slices.ContainsFunc(slices.Concat(t.Then, t.Else), func(op Op) bool { return op.Keys.covers(key) || op.Txn != nil && op.Txn.looksAt(key) })
}
