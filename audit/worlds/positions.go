package main

// The rules for which position a query of the past names. A32's other rule holds the keys and the revision against that position.

var positionRules = []modelRule{
	{"A32", "a query by position is as of the last position of that request, unless it is a next page", func(m *model, l *ledger, t *tally) {
		m.answers("query", func(q *Request, a Answer) {
			if a.Code == "OK" && q.AtPosition != nil {
				isRight := a.Pos == l.meantBy(q)
				t.require(isRight, "%v asked node %d for %d, and got %d in place of %d", q, a.Node, *q.AtPosition, a.Pos, l.meantBy(q))
			}
		})
	}, func(f forger) bool {
		return f.answerWhere("query", f.m.ledger.wasMovedOn, func(_ *Request, a *Answer) { a.Pos-- })
	}},
	{"A32", "a query by position is INVALID only if it lacks is_next_page and lies within a request", func(m *model, l *ledger, t *tally) {
		m.answers("query", func(q *Request, a Answer) {
			if q.AtPosition != nil {
				isAmbiguous := q.NextPage == nil && l.entry(*q.AtPosition).Continued
				t.require(a.Code != "INVALID" || isAmbiguous, "%v at node %d is INVALID at position %d", q, a.Node, *q.AtPosition)
			}
		})
	}, func(f forger) bool {
		return f.answerWhere("query", func(q *Request, _ Answer) bool { return q.AtPosition != nil && q.NextPage != nil },
			func(_ *Request, a *Answer) { a.Code = "INVALID" })
	}},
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
	return a.Code == "OK" && q.AtPosition != nil && a.Pos > *q.AtPosition && a.Pos == l.meantBy(q)
}
