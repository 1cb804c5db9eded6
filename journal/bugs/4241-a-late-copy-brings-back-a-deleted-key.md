# 4241: At a successor, a late copy can bring back a deleted or purged key

**Open.** It is what remains of 2905. **Found by** an independent tester (a model), who tried to break that fix. It was found too late for an expected failure.

The late copy of a lost put is written if its client has since deleted the key in a transaction, or has put it and somebody else has deleted or purged it. Only an old client's plain deletes are noted, and a transaction's delete of an absent key leaves no write. An untried cure is to note its puts too, and a transaction's deletes before it is resolved.
