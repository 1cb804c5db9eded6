# Bug records

Each record says who found the bug, how it showed, what caused it, how it was fixed and which test shows it. **The open bugs are
listed in [the known issues](../../README.md#known-issues)**, and this page lists the others.

From 100 to 899, the first digit gives the kind: 1 loses data, 2 gives a wrong answer, 3 concerns security, 4 crashes or hangs,
5 stalls, 6 concerns full disks and bounds, 7 breaks another promise, and 8 is a fault of the tests. Higher numbers have no such meaning.

## Earlier records of bugs that are still open

- [T3: Four tests that miss their bounds did not run](t3-missed-bounds-were-hidden.md)
- [A replica that was away during a `vouch` cannot be the fourth of a restart](away-during-a-vouch.md)
- [A follower that starts with half of its sources forwards only once it has caught up](follower-with-half-its-sources.md)
- [Replicas stay behind for minutes when the log takes half of their downlink](laggers-stay-behind.md)
- [A replica copied the state although four peers had its slots (fixed)](needless-copy-after-restarts.md)
- [A restart beside three thin replicas can take over 3 s](restart-beside-thin-replicas.md)
- [Stale reads wait 20 s when their own replica lags and its downlink is full](stale-reads-behind-laggers.md)
- [Three seeds stall for reasons that are not traced](three-seeds-stall.md)
- [Two stalls that were each seen once, and that we could not bring back](two-stalls-seen-once.md)

## Bugs whose remainder is a stated limit

[Limits, not bugs](../limits-not-bugs.md) says how these were told apart.

- [101: An object went back to an older version](101-an-object-went-back.md)
- [105: Lock calls that had timed out landed later](105-late-lock-calls.md)
- [106: A volume that came back five seconds old after a power loss lost acknowledged appends](106-anchor-was-not-synced.md)
- [109: A clock that was ahead once emptied a stream](109-clock-ahead-emptied-a-stream.md)
- [116: A source passed on its own gap to a replica that had lost its disk](116-source-passed-on-its-gap.md)
- [117: A survivor's last backup lacked appends that it had acknowledged, and had in its WAL](117-the-last-backup-lacked-acknowledged-appends.md)
- [123: A founder that was restored to when it was alone lost an append](123-a-restored-lone-founder.md)
- [124: Three of seven that were restored to before the cluster grew formed a second cluster](124-restored-founders-formed-a-second-cluster.md)
- [201: A response ended inside a request, and named its revision](201-responses-ended-inside-a-request.md)
- [216: Revisions that were kept were called trimmed](216-kept-revisions-were-called-trimmed.md)
- [219: A sound replica that was late passed on a faulty peer's outcome](219-a-late-replica-passed-on-a-faulty-outcome.md)
- [220: Subscribers are refused far within entries from before 0.1.0 (a limit)](220-subscribers-in-undelimited-entries.md)
- [222: A pause of a virtual machine made a follower understate its staleness](222-paused-machine-understated-staleness.md)
- [250: A survivor's last backup gave a confirmed position to another entry](250-a-guess-took-a-confirmed-position.md)
- [264: `Subscribe` split a transaction](264-subscribe-split-a-transaction.md)
- [317: Two services could take all of a node's subscriptions](317-two-services-took-all-subscriptions.md)
- [319: One service's large answers stalled a follower's other services](319-large-answers-stalled-a-follower.md)
- [320: A replica that had missed a revocation passed the later log to that key](320-a-lagging-replica-fed-a-revoked-peer.md)
- [322: `certify` and then `revoke` ended locks and subscriptions](322-certify-and-then-revoke-ended-locks.md)
- [323: One service's reads with a limit expired another's listing](323-limited-reads-expired-anothers-listing.md)
- [404: A failed `Lock` left its key in the queue](404-failed-lock-left-its-key.md)
- [439: Hedged pages never arrived, and cost the lock](439-hedged-pages-never-arrived.md)
- [440: Revoking a certificate left its etcd waiter in the queue](440-revocation-left-an-etcd-waiter.md)
- [442: One replica's thin link held calls that fast replicas could answer](442-one-thin-replica-held-calls.md)
- [444: A follower spread an ordered stream over its sources](444-a-follower-spread-an-ordered-stream-over-its-sources.md)
- [445: A spike of delay shut a follower's window (partly fixed)](445-a-spike-shut-a-followers-window.md)
- [448: A library sends an ordered burst up to three times over its own thin link](448-an-ordered-burst-crosses-a-thin-link-three-times.md)
- [515: A peer that restarted 400 times filled a lagger's table of lanes](515-restarts-filled-a-laggers-lanes.md)
- [601: Replicas without room stall commits, stale reads or deletes](601-replicas-without-room.md)
- [607: Some fresh seeds cannot delete every key](607-fresh-seeds-cannot-delete-every-key.md)
- [610: Lowering a stream's limit freed nothing](610-a-lowered-limit-freed-nothing.md)
- [614: An emptied replica's vote waited for log that the cluster does not promise](614-a-vote-waited-for-log-that-is-not-promised.md)
- [701: Leases ended late after a rolling restart](701-leases-ended-late-after-restarts.md)
- [702: A lock was lost in a short silence](702-a-lock-is-lost-in-a-short-silence.md)
- [704: Large ranges were cut off, refused, or took too much memory](704-large-ranges.md)
- [705: Requests that only etcd takes](705-requests-that-only-etcd-takes.md)
- [708: Transactions were forgotten early](708-transactions-were-forgotten-early.md)
- [712: A paged listing fails after a failover (partly open)](712-a-listing-fails-after-a-failover.md)
- [716: Leases ended seconds late over long links](716-leases-ended-late-over-long-links.md)
- [735: Hurried dials swamped paused replicas](735-hurried-dials-swamped-paused-replicas.md)
- [736: A follower that is upgraded on a full disk acknowledges no append](736-an-upgraded-full-follower.md)
- [738: A follower whose only source lagged forwarded nothing (partly open)](738-a-lagging-source-took-no-forwarded-append.md)
- [740: Python waited in vain with an Ed25519 key](740-python-waited-with-an-ed25519-key.md)
- [F8: A small disk that the majority needs stops deletes](f8-a-small-disk-that-is-needed.md)
- [The WAL of a copying voter passes the bound on disk use](copying-voter-outgrows-the-bound.md)
- [A crowded replica deletes its store, and then answers no stale read](discard-stops-stale-reads.md)
- [Transfers from machines whose clocks disagree fill a link's queue](lulls-need-clocks.md)
- [A request from before the upgrade could be seen in part (open for subscribers)](requests-from-before-the-upgrade.md)
- [An earlier restore that keeps running reaches the positions of a later one](restores-meet.md)
- [4200: A removal that no majority could void landed late](4200-a-removal-that-no-majority-could-void.md)

## Fixed

Some are fixed only from [cluster version 4](../../CHANGELOG.md#what-cluster-version-4-changes), or only up to [the limit of the
fault model](../../docs/guarantees.md#the-limit-of-the-fault-model).

- [102: A delete over HTTP took keys outside its range](102-a-range-deleted-keys-outside-it.md)
- [103: History that one low disk dropped spread by catch-ups](103-lost-history-spread.md)
- [104: The import cut long leases](104-import-cut-long-leases.md)
- [107: A follower acknowledged appends at the cluster that it had left](107-follower-acknowledged-at-two-clusters.md)
- [108: A mark of the WAL whose own sync had failed was trusted](108-unsynced-mark-was-trusted.md)
- [110: A quiet log refused renewals](110-quiet-log-refuses-renewals.md)
- [111: A new node called fresh writes too old](111-new-node-called-fresh-writes-too-old.md)
- [112: A consumer at a new follower skipped a stream's entries](112-follower-skipped-a-streams-entries.md)
- [113: Another upload under a used ID was acknowledged, and not stored](113-an-upload-under-a-used-id.md)
- [114: `"end": null` deleted to the last key](114-a-null-end-deleted-to-the-last-key.md)
- [115: A start without the manifest deleted the store](115-missing-manifest-deleted-the-store.md)
- [118: A repeated `member replace` removed the new member](118-a-repeated-replace-removed-the-new-member.md)
- [119: A key lost its last value at once after a large delete](119-last-value-went-at-once.md)
- [120: `vouch` accepted a copy from before the upgrade from 0.1.0](120-vouch-took-a-copy-from-before-the-upgrade.md)
- [121: A founding folder at another path counted as a first start](121-a-founding-folder-at-another-path.md)
- [122: A replica that restarted beside wrong clocks took their time](122-restart-beside-wrong-clocks.md)
- [125: The only copies of an append were deleted, to make room for an older state](125-the-only-copy-gave-way-to-an-older-state.md)
- [126: A stale echo proved a volume that was rolled back](126-stale-echo-proved-an-old-volume.md)
- [127: A replica whose anchor's disk was full at its first start voted without an anchor](127-full-anchor-disk-voted-without-an-anchor.md)
- [128: A rollback to before the first start lost an acknowledged append](128-rollback-to-before-the-first-start.md)
- [129: At version 2, renewals alone still filled the table of clients](129-renewals-filled-the-table-at-version-2.md)
- [130: A move deleted the keys of leases whose holders kept renewing](130-move-deleted-renewed-leases.md)
- [134: A follower that was 5 s behind let the leases of etcd's Go client expire](134-a-stale-follower-let-leases-expire.md)
- [135: One lease that a follower may not renew ended the client's others](135-one-denied-lease-ended-the-others.md)
- [136: A cut-off replica made a majority with two staging copies, and an append was lost](136-a-replica-joined-a-staging-minority.md)
- [137: An old snapshot at another path passed for the current volume](137-a-snapshot-took-its-own-anchor.md)
- [138: An empty replica showed revision 1 through etcd's API](138-an-empty-replica-showed-revision-1.md)
- [140: A cloned machine that had voted more often than its original passed for it](140-a-clone-with-more-votes-passed.md)
- [141: A wrong file of the right size was believed, and its gap spread](141-a-wrong-file-of-the-right-size.md)
- [142: A repair dropped sound segments, and lost entries that only they had](142-a-repair-dropped-a-sound-log.md)
- [143: A file that was deleted at a running replica was missed only at its next start](143-a-deleted-file-was-never-missed.md)
- [144: A store that was a mount point was never repaired, and one behind a link kept purged values](144-a-store-on-its-own-volume.md)
- [145: The only member forgot the damage that it had found](145-the-only-member-forgot-its-damage.md)
- [146: A repair whose only source was behind dropped every sound file](146-a-repair-beside-a-source-that-was-behind.md)
- [147: Stamps that were delayed for over a minute aged a stream](147-delayed-stamps-aged-a-stream.md)
- [148: The probe of the disk swallowed a failed sync](148-a-probe-swallowed-a-failed-sync.md)
- [149: A repair that had to fetch every key dropped its sound log](149-a-repair-that-began-again-dropped-its-log.md)
- [150: A rollback of an object left it unreadable](150-a-rollback-broke-an-object.md)
- [151: A default setting trimmed a longer log after a restore](151-a-default-setting-trimmed-a-longer-log.md)
- [160: A reboot beside three thin replicas takes about a second longer](160-a-reboot-beside-thin-replicas-takes-longer.md)
- [170: A rollback to a trimmed position was retried until the client gave up](170-a-trimmed-rollback-was-never-answered.md)
- [202: A follower installed a snapshot under a later revision](202-snapshot-under-a-later-revision.md)
- [203: A follower of 0.1.0 dropped fields, and stayed wrong after its upgrade](203-old-follower-dropped-fields.md)
- [204: An HTTP snapshot ignored its bookmark's position](204-snapshot-ignored-the-bookmark.md)
- [205: A busy subscriber was told that an old lag was fresh](205-an-old-lag-looked-fresh.md)
- [206: The retry of a rollback that took effect was told that it had not](206-a-retried-rollback-was-told-not-done.md)
- [207: A rollback missed a write since `seen_position`](207-a-rollback-missed-a-write.md)
- [208: A rollback ignored leases from release 0.1.0](208-a-rollback-ignored-old-leases.md)
- [209: A time before the upgrade from 0.1.0 gave newer values](209-times-before-the-upgrade.md)
- [210: A node that was behind delivered entries from before `from_time`](210-from-time-at-a-lagging-node.md)
- [211: The import hid the deletes of the last revision](211-import-hid-the-last-deletes.md)
- [212: A later restore began at lower revisions](212-later-restore-had-lower-revisions.md)
- [213: A follower with fewer rights called a held lock gone](213-follower-called-a-held-lease-gone.md)
- [214: A purged key existed at old revisions](214-purged-key-existed.md)
- [215: Progress named a revision from before a watch began](215-progress-before-the-watch.md)
- [217: A right to forward was denied after its grant](217-granted-forward-right-was-denied.md)
- [218: A lock had two holders after a restore or a move](218-two-holders-after-a-restore.md)
- [221: Python's `subscribe()` missed an append that was made after it had returned](221-subscribe-missed-an-append.md)
- [223: A read by time skipped a gap that was filled during its search](223-search-overtaken-by-a-backfill.md)
- [224: A rollback to a batch's position published half of the batch](224-half-of-a-batch.md)
- [225: The retry of a published upload was told "not written"](225-a-retried-upload-was-told-not-written.md)
- [226: A delete that was half done said "not written"](226-a-half-done-delete-said-not-written.md)
- [227: Keep-alives lost their request IDs, and their replies](227-keep-alives-lost-ids-and-replies.md)
- [228: A follower of a follower stored revisions that were too low](228-second-tier-revisions-too-low.md)
- [229: Rust's failed `put_object` did not advance the session](229-a-failed-upload-did-not-advance-the-session.md)
- [230: A read of the present was told `TRIMMED`](230-the-present-was-called-trimmed.md)
- [231: A look-up of a lease showed half of a transaction](231-lease-look-up-joined-moments.md)
- [232: A restored backup of 0.1.0 compacted no revision](232-old-backup-was-not-compacted.md)
- [233: The import showed empty values that etcd never had](233-import-showed-empty-values.md)
- [234: A read that waited passed a position that was lost](234-a-read-passed-a-lost-position.md)
- [235: A restore mixed two backups](235-restore-mixed-two-backups.md)
- [236: An emptied follower bound itself to the old cluster](236-emptied-follower-bound-to-the-old-cluster.md)
- [237: A read as of a past time changed its answer](237-a-past-time-changed-its-answer.md)
- [238: `GET /v1/streams` ignored a bookmark of another log](238-streams-ignored-a-bookmark.md)
- [239: `vouch` accepted a clock that `restore` refuses](239-vouch-took-any-clock.md)
- [240: A subscription was denied by a revocation that was long undone](240-subscription-was-denied-by-an-undone-revocation.md)
- [241: etcd's mutex had two holders after a restore](241-etcd-mutex-had-two-holders.md)
- [242: At version 2, grants and renewals passed as a moved cluster started](242-leases-passed-as-a-moved-cluster-started.md)
- [243: A dead holder's fenced write passed after `vouch --accept-data-loss`](243-dead-holder-wrote-after-a-lossy-vouch.md)
- [244: A backup of 0.2.0, restored and raised, gave an etcd lock two holders](244-raise-after-a-restore-gave-two-holders.md)
- [245: Clients of 0.2.0 lost the later pages of a transaction's results](245-old-clients-lost-later-pages.md)
- [246: At cluster version 2, a rollback was refused and then applied](246-a-refused-rollback-was-applied.md)
- [247: In a mixed cluster, an upload was refused and then published](247-an-upload-was-refused-in-a-mixed-cluster.md)
- [248: One replica showed, and rolled back to, half of a transaction](248-a-remembered-page-showed-half-a-transaction.md)
- [249: A rollback published empty keys that the import had invented](249-a-rollback-published-invented-keys.md)
- [251: A rollback that 0.2.0 had written was told "not written" after the upgrade](251-a-rollback-retried-after-the-upgrade.md)
- [252: Python's subscription from now replayed the whole log](252-python-replayed-the-whole-log.md)
- [253: A first response that was held up looked fresh](253-a-held-up-first-response-looked-fresh.md)
- [260: A batch's position stood for the keys before it, once its first entry is gone](260-a-batchs-position-without-its-first-entry.md)
- [261: A watcher of lost history was never told](261-a-watch-crossed-a-lossy-move.md)
- [262: After a restore, a lease was confirmed although it had lost its lock's key](262-a-confirmed-lease-had-lost-its-key.md)
- [263: At cluster version 2, a grant that was written was told "not done"](263-a-written-grant-was-told-not-done.md)
- [265: The libraries' keep-alive loops do not tell of a loss](265-keep-alive-loops-hide-a-loss.md)
- [267: A lease that was held was called expired, and a lease's keys were filtered](267-a-held-lease-was-called-expired.md)
- [268: A read at a batch's position can name a position within that batch](268-a-read-names-a-position-within-a-batch.md)
- [269: Python's subscription kept an earlier response's figures](269-python-kept-an-earlier-responses-figures.md)
- [270: `get --at` printed a purged value as empty](270-get-printed-a-purged-value-as-empty.md)
- [271: At a follower of prefixes, a time or a revision stood for the next batch](271-a-time-stood-for-the-next-batch.md)
- [280: After a restore, a Lua client's watch skipped events](280-restored-revisions-had-16-digits.md)
- [281: A rollback said that the log was trimmed, while `read` printed the value](281-a-rollback-called-the-log-trimmed.md)
- [290: After a restore, a watch of an object kept its old file for ever](290-object-watch-outlived-a-restore.md)
- [291: A survivor's backup forgot a wait for leases that was under way](291-a-survivors-backup-forgot-the-wait-for-leases.md)
- [292: The raise to version 4 returned before the cluster had a retention](292-the-raise-returned-before-it-had-a-retention.md)
- [293: Over HTTP, a restore looked like an outage](293-over-http-a-restore-looked-like-an-outage.md)
- [301: A revoked key read later values through a follower](301-revoked-key-read-through-a-follower.md)
- [302: A rollback just after a purge made the secret current again](302-a-rollback-restored-a-purged-secret.md)
- [303: A service without rights stopped an edge follower's writes](303-unknown-token-stopped-a-followers-writes.md)
- [304: A large answer broke a follower's forwarding](304-large-answer-broke-forwarding.md)
- [305: An admin of a prefix spent another's quota](305-admin-spent-anothers-quota.md)
- [306: An admin of a prefix used up the hour's purges](306-admin-used-up-the-purges.md)
- [307: One transaction over deleted keys stalled every replica](307-deleted-keys-stalled-every-replica.md)
- [308: A removed member's key could stop stale reads, and cost a starting replica its vote](308-a-removed-members-key.md)
- [309: A lease outlived the right to its keys](309-lease-outlived-the-right-to-its-keys.md)
- [310: An etcd watch of quiet keys outlived its right](310-quiet-watch-outlived-its-right.md)
- [311: Purged secrets stayed in the WALs](311-purged-secrets-stayed-in-the-wals.md)
- [312: A shared page gave a purged value to new subscribers](312-cached-page-kept-a-purged-value.md)
- [313: Old certificates outlived a move to a new intermediate](313-old-certificates-outlived-a-new-intermediate.md)
- [314: A running client stayed with a withdrawn authority](314-client-stayed-with-a-withdrawn-authority.md)
- [315: An expired intermediate closed no connection](315-expired-intermediate-closed-no-connection.md)
- [316: Calls on leases got past rights through a follower](316-leases-passed-rights-through-a-follower.md)
- [324: A rollback of the rights undid later revocations](324-a-rollback-undid-revocations.md)
- [325: Regained history brought a purged value back](325-regained-history-brought-a-purged-value-back.md)
- [340: Appends through an emptied replica were judged by the rules of version 3](340-an-emptied-replica-wrote-by-old-rules.md)
- [360: `POST /v1/txn` refused the flag that it asked for](360-a-query-over-http-could-not-set-its-flag.md)
- [361: A subscription from a time skipped entries at a lagging node](361-a-subscription-from-a-time-skipped-entries.md)
- [362: An upload published an object whose chunks a range delete had taken](362-an-upload-published-deleted-chunks.md)
- [363: One slow clock of three stopped the log's time after a restart](363-one-slow-clock-stopped-the-logs-time.md)
- [401: The libraries downloaded a large delete for ever](401-libraries-downloaded-a-large-delete-for-ever.md)
- [401: A watch with previous values never got past a large delete (the server)](401-previous-values-at-the-server.md)
- [402: One unread stream froze its connection](402-one-unread-stream-freezes-its-connection.md)
- [403: etcd's grant and compaction hung at a full follower](403-lease-grant-hung-at-a-full-follower.md)
- [405: A waiter that had given up got the lock](405-a-waiter-that-gave-up-got-the-lock.md)
- [406: A wait for an object stayed at a follower that was cut off](406-object-watch-stayed-at-a-cut-off-follower.md)
- [407: A callback hung Python's blocking clients](407-a-callback-hung-the-blocking-clients.md)
- [408: An overfull table of leases refused every write](408-overfull-lease-table.md)
- [409: A follower stayed with a source that refused it](409-follower-stayed-with-a-source-that-refused-it.md)
- [410: The founder of a cluster that grew was never mended](410-founder-was-never-mended.md)
- [411: A disk that nobody knew waited for ever if the cluster had shrunk](411-an-unknown-disk-after-a-shrink.md)
- [412: What a hung disk still did](412-hung-disks.md)
- [413: A new member waited for others that had never started](413-a-new-member-waited-for-unstarted-ones.md)
- [414: An unreadable sector was never mended](414-unreadable-sector.md)
- [415: Purges used up the file descriptors](415-purges-used-up-descriptors.md)
- [416: A connection stayed denied after a wrong clock was put right](416-a-connection-stayed-denied.md)
- [417: A founder whose store was from before the cluster grew never caught up](417-a-founders-old-store-never-caught-up.md)
- [418: Two seconds of failed reads stopped the cluster for good](418-failed-reads-stopped-the-cluster.md)
- [419: An unreadable note, identity or anchor ended every start](419-unreadable-note-identity-or-anchor.md)
- [420: A paused etcd watcher hung other watches](420-a-paused-etcd-watcher-hung-the-others.md)
- [421: A refusal beside a cut-off source stopped a follower's copy](421-refusal-beside-a-cut-off-source-stopped-the-copy.md)
- [422: A client that only uploaded got `ID_TOO_OLD` for ever](422-uploads-were-too-old-for-ever.md)
- [423: A client never returned to an address that it was given](423-a-client-never-returned-to-an-address.md)
- [424: Behind a balancer, a wait for an object stayed at a cut-off follower](424-object-watch-stayed-behind-a-balancer.md)
- [425: An interrupted blocking `lock()` was renewed for nobody](425-an-interrupted-lock-was-renewed-for-nobody.md)
- [427: One paused watcher stopped all large deliveries at its node](427-a-paused-watcher-froze-the-send-turns.md)
- [428: A `Lock` that waited at a full follower hung, and blocked the lock](428-a-waiter-at-a-full-follower-blocked-the-lock.md)
- [429: A replica that was told to stop started again](429-sigterm-was-forgotten.md)
- [430: Many uploads at once lost their connection, again and again](430-many-uploads-lost-their-connection.md)
- [431: A connection that sent all the time was closed for a missed ping](431-a-busy-connection-was-pinged-to-death.md)
- [432: An answer that took over 4 s was asked for without end](432-a-slow-answer-was-asked-for-without-end.md)
- [437: A value of 1 MB never crossed a link of 1 Mbit/s](437-a-large-value-never-crossed-a-thin-link.md)
- [438: A subscriber with several addresses stuck at one large value](438-a-subscriber-stuck-at-a-large-value.md)
- [441: a client stayed with a read-only follower](441-a-client-stayed-with-a-read-only-follower.md)
- [443: The time limit of a follower's window broke an ordered stream](443-a-windows-time-limit-broke-an-ordered-stream.md)
- [446: Answers of mixed sizes shut a follower's window](446-mixed-answers-shut-a-followers-window.md)
- [447: SIGTERM made a follower abort during a snapshot](447-sigterm-aborted-a-follower.md)
- [450: After a restore, subscriptions hung with no error](450-subscriptions-hung-after-a-restore.md)
- [451: 3,000 waiters at one etcd lock lost their connection (451)](451-crowd-at-an-etcd-lock.md)
- [452: One watch too many ended an etcd client's others (452)](452-one-watch-too-many.md)
- [501: Links that were first measured under jitter seemed thin](501-links-measured-under-jitter.md)
- [504: A backfill stood still on a full link, beside a peer that also lacked the log](504-backfill-stood-still.md)
- [509: A silent name server delayed a restarted replica by 16 s](509-silent-name-server.md)
- [510: A lagging replica's appends hung after 522,000 in one catch-up](510-laggers-lane-filled.md)
- [511: One replica on thin links held a sound majority's large values to 2 MB/s](511-a-thin-replica-throttled-large-values.md)
- [513: A majority that was vouched for never met, if its members had missed different numbers of moves](513-vouched-disks-never-met.md)
- [516: A majority that was moved to new addresses never committed](516-a-move-to-new-addresses.md)
- [517: One late heartbeat discarded the copy that regains history](517-a-late-heartbeat-discarded-a-copy.md)
- [520: Nothing committed for seconds after the MTU fell](520-a-falling-mtu.md)
- [521: Packets claimed ECN, and nothing responded to its marks](521-ecn-was-claimed.md)
- [531: A burst after a quiet time met a lowered ceiling](531-the-ceiling-stayed-low-while-idle.md)
- [532: Under heavy random loss, a site never stopped saving](532-saving-never-ended-under-random-loss.md)
- [533: The lane's ceiling refused light loads](533-the-ceiling-refused-light-loads.md)
- [534: A request for one batch waited for its far owner twice](534-a-request-waited-for-a-far-owner.md)
- [535: A catch-up's last batches were asked of deaf and crawling peers](535-the-last-batches-went-to-the-worst-peer.md)
- [536: Large values entered the lane before the first proposer had them](536-large-values-filled-the-first-proposers-link.md)
- [550: A stream's lanes drift apart](550-a-streams-lanes-drift-apart.md)
- [551: A restored machine took its witness for a clone](551-a-restored-machine-took-its-witness-for-a-clone.md)
- [552: A stream kept a disk low, and the simulated operator did not end it](552-a-stream-kept-a-disk-low.md)
- [553: A clone's log could grow after a peer had checked it](553-a-log-grew-after-it-was-checked.md)
- [605: A delete that fitted on every disk did not go through](605-a-delete-that-fits-waits.md)
- [608: A stream that had filled the disks could not be shrunk](608-a-stream-that-filled-the-disks-could-not-shrink.md)
- [609: A nearly full disk hardly freed deleted large values](609-surveys-of-large-values.md)
- [611: Reads with a limit can take their replica past the bound on disk use](611-limited-reads-pass-the-disk-bound.md)
- [613: An emptied prefix stayed slow to read (613)](613-emptied-prefix-stays-slow.md)
- [703: Reads that had ended made an open listing expire](703-ended-reads-expired-a-listing.md)
- [706: Text with a byte order mark was refused without its cause](706-byte-order-marks.md)
- [709: A repeated `member remove` failed, and a repeated `member add` left half a folder](709-repeated-changes-of-members.md)
- [710: The scrub never ended a pass under load](710-scrub-chased-new-files.md)
- [711: A consumer of a quiet prefix was trimmed](711-a-quiet-consumer-is-trimmed.md)
- [713: Large present values failed a tiny rollback](713-large-values-failed-a-tiny-rollback.md)
- [714: Python's `put_object` of a `bytearray` said "unavailable" after 30 s](714-put-object-of-a-bytearray.md)
- [715: The import renewed leases that had ended](715-import-renewed-ended-leases.md)
- [717: An outage took twice its share of a lease](717-outage-took-twice-its-share.md)
- [718: A second move held locks back for hours](718-second-move-held-locks-for-hours.md)
- [719: A move restarted a key's time to live](719-move-restarted-a-keys-time.md)
- [720: The last member of a shrunken cluster set its only store aside](720-the-last-member-set-its-store-aside.md)
- [721: `new-authority` wrote a file that distrusted the authority in use](721-new-authority-distrusted-the-old-root.md)
- [722: A cut-off follower refused a stale tail or read of a prefix](722-cut-off-follower-refused-a-stale-tail.md)
- [723: Long leases end late after the upgrade](723-long-leases-end-late-after-the-upgrade.md)
- [724: `member replace` kept a member that had just died](724-replace-kept-a-member-that-had-just-died.md)
- [725: Reading an object failed if the nearest node was a follower of other keys](725-objects-failed-at-a-follower-of-other-keys.md)
- [726: Python's blocking client dropped callbacks at the end of a program](726-blocking-callbacks-were-dropped.md)
- [727: Go and Python kept an old key for seconds, and lost their locks](727-go-and-python-kept-an-old-key-for-seconds.md)
- [728: A removed replica did not name its successor](728-a-removed-replica-names-no-successor.md)
- [730: A hub told its followers that entries were trimmed, and had them](730-a-hub-called-its-own-entries-trimmed.md)
- [731: A full follower refused `Unlock` and `Resign`](731-a-full-follower-could-not-unlock.md)
- [732: Followers did not keep etcd's uncompacted history](732-followers-lacked-uncompacted-history.md)
- [733: Overloaded writers got unequal shares](733-overloaded-writers-get-unequal-shares.md)
- [734: A second service was refused subscriptions below both limits](734-second-service-refused-subscriptions.md)
- [737: A watch is told `COMPACTED` at a move that lost nothing](737-a-watch-is-compacted-by-a-lossless-move.md)
- [739: a `service.pem` that was out of date replaced a good one](739-an-expired-service-certificate-replaced-a-good-one.md)
- [741: No alert covered a dead follower, and a certificate's page ended when it expired](741-alerts-and-a-step-for-kubernetes.md)
- [742: four small faults with denials and credentials](742-small-faults-with-denials-and-credentials.md)
- [743: A range with a limit passed for a listing's second page](743-a-limited-range-passed-for-a-second-page.md)
- [744: A fragment swallowed a change of members](744-a-fragment-swallowed-a-change-of-members.md)
- [745: A member could be removed while half of the rest lacked the older log](745-a-member-is-removed-during-a-backfill.md)
- [746: `lease grant` did not say that leases were held back](746-a-held-back-grant-gave-no-reason.md)
- [750: Calls, files and probes that only etcd took (750 to 752, 960, 961)](750-what-only-etcd-took.md)
- [801: Two tests had been eased until they hid bugs](801-two-tests-hid-bugs.md)
- [802: The tests' power losses did not reboot](802-power-loss-does-not-reboot.md)
- [803: The seeds drew fewer faults than they had](803-the-seeds-draw-fewer-faults.md)
- [804: The checkers excused more than the documents do](804-the-checkers-excuse-too-much.md)
- [806: The documents reported results too kindly](806-results-were-reported-too-kindly.md)
- [808: The seeds never reached the server or etcd's API](808-the-seeds-never-reached-the-server.md)
- [809: The simulator's model did not count a renewal that was held back](809-the-simulator-missed-a-refused-renewal.md)
- [830. A cut that names a lane twice](830-a-cut-that-names-a-lane-twice.md)
- [900: A connection that its writer woke waited for hundreds of others' turns](900-woken-connections-waited.md)
- [920: The lab's checker took a trimmed log for a loss](920-a-false-loss-from-one-byte.md)
- [921: The lab ran out of files, and blamed a replica](921-the-lab-ran-out-of-files.md)
- [922: At a high rate, a slow disk made a replica deaf](922-a-slow-disk-made-a-replica-deaf.md)
- [931: A compressed feed let a follower stand within a request](931-packed-feed-lost-its-stops.md)
- [940: A failing command froze a mirror](940-a-failing-command-froze-a-mirror.md)
- [962: A rollback that was bound to be refused did its first steps](962-a-refused-rollback-did-its-first-steps.md)
- [970: A rollback from the log passed over a purged value](970-a-rollback-passed-over-a-purged-value.md)
- [971: A continuous backup left a hole while its replicas were killed](971-a-backup-left-a-hole-while-its-replicas-were-killed.md)
- [980: A rollback from the log ended in doubt across regions](980-a-rollback-from-the-log-ended-in-doubt.md)
- [981: An organisation's certificate could not be revoked by its file](981-a-foreign-certificate-was-not-revoked-by-its-file.md)
- [982: A subscription through a proxy silently left out entries](982-a-proxy-left-out-entries-without-a-key.md)
- [983: `wait` counted two followers as one](983-wait-counted-two-followers-as-one.md)
- [984: A closed mirror's file stayed locked for a moment](984-a-closed-mirror-stayed-locked.md)
- [985: A proxy turned a command away just after a succession](985-a-proxy-turned-commands-away-after-a-succession.md)
- [986: Appends failed while two successors ran](986-appends-failed-between-two-successors.md)
- [1000: A backlog whose calls ended in final refusals held up the calls behind them](1000-refusals-did-not-widen-the-backlog.md)
- [1001: A run of `drive` that trimmed its log had no verdict](1001-drive-could-not-judge-a-trimmed-log.md)
- [1010: A long pause collapsed every link to the replica](1010-a-pause-collapsed-the-links.md)
- [1011: A slow disk cost the best first proposer its place, again and again](1011-a-slow-disk-lost-the-first-place.md)
- [1012: The slowest append of `weather-50k` waited 1.3 s](1012-the-longest-wait-at-peak.md)
- [1110: A stall of 200 ms cut every link to the replica](1110-a-short-stall-cut-every-link.md)
- [1030: A trim of several segments looked up every entry](1030-a-long-trim-looked-up-every-entry.md)
- [1040: One survivor's older guess overwrote another's newer one](1040-an-older-guess-overwrote-a-newer-one.md)
- [1180: In a successor, an older acknowledged write replaced a newer one](1180-guesses-came-lane-by-lane.md)
- [1050: A majority refused every append while one of it fetched a long gap](1050-a-needed-replica-that-fetched-its-gap-gave-no-credit.md)
- [1069: A voter that is catching up says that nothing commits](1069-a-copying-voter-blames-the-disks.md)
- [1091: After a purge, a voter drops batches that it needs, and is slow to ask for them again](1091-dropped-batches-are-not-asked-for-again.md)
- [1090: A catch-up can overlook the only peers that it can reach](1090-a-catch-up-probes-only-unreachable-peers.md)
- [1150: A restart gave the same disk space away again, and no store could apply a slot](1150-a-restart-spent-the-same-space-again.md)
- [612: A flood of deletes once made a disk low within its bound](612-a-flood-of-deletes-met-disk-full.md)
- [1072: Followers of the whole log fell half a minute behind in `weather`](1072-followers-lag-in-weather.md)
- [1074: Another cluster's backup could found a successor](1074-a-successor-trusts-any-backup-file.md)
- [1075: A successor lacked appends that a survivor had in its WAL](1075-a-successor-omits-a-laggers-wal.md)
- [1120: A busy store trimmed only once it had stopped applying](1120-a-trim-waited-for-slots.md)
- [1130: The Go library allocated a large response five times over](1130-fragments-were-copied-five-times.md)
- [1160: A follower in its source's room was sent compressed entries](1160-a-follower-in-the-same-room-got-packs.md)
- [1170: A listing among deleted keys cost fifty times what it returned](1170-a-listing-among-deleted-keys.md)
- [E1: A follower hung once its source had forgotten its epoch](e1-forgotten-epoch.md)
- [E2: Without its name servers, a follower stopped serving stale reads](e2-lookups-on-the-stores-threads.md)
- [E3: A follower stayed with a source that always said BUSY](e3-busy-source.md)
- [E3: One hung store stalled readers who knew other replicas](e3-hung-store.md)
- [E4: `lock` renewed for ever after its command died of a real-time signal](e4-lock-real-time-signal.md)
- [E5: A full follower took no new client's appends](e5-full-follower.md)
- [E6: Clients stayed away long after a black hole](e6-handshake-wait.md)
- [E7: One garbled answer ended a Python link for good](e7-python-garbled-answer.md)
- [E8: A panic at the greatest position, and a replacement that could not be repeated](e8-greatest-position-and-repeated-replace.md)
- [F1: Every WAL filled with slots that no store had room to apply](f1-wal-crowds-out-every-store.md)
- [F2: After a crash of all, the replay did not fit](f2-replay-does-not-fit.md)
- [F3: Two old stores waited for each other](f3-two-old-stores.md)
- [F4: A crowded replica waited for ever for a trim that had no room](f4-waiting-for-a-trim.md)
- [F5: Refused writes made a replica delete its sound store](f5-refused-writes-deleted-the-store.md)
- [F6: The WAL filled with rewrites](f6-wal-filled-with-rewrites.md)
- [F7: The index outgrew the bound on disk use](f7-index-outgrew-the-disk.md)
- [F8: A small disk kept an emptied replica from its vote, and nothing committed](f8-a-small-disk-stopped-all-commits.md)
- [F8: A replica waited for room beside its own damaged store](f8-waiting-beside-a-damaged-store.md)
- [F9: A trim that raced a catch-up made a sound store report damage](f9-trim-raced-a-catch-up.md)
- [A library's debug assertion could abort a process under test](h2-debug-assertion.md)
- [L1: An old copy of a folder voted again, and an acknowledged append was lost](l1-old-copy.md)
- [L2: An old disk forgot that a witness had accused it](l2-forgotten-accuser.md)
- [L3: Damage to the last synced group of the WAL passed for a torn tail](l3-damage-passed-for-a-torn-tail.md)
- [L4: A low disk trimmed acknowledged entries](l4-low-disk-trimmed-the-log.md)
- [L5: One replica's short log shortened the others'](l5-short-log-spread.md)
- [L6: A slow backup shortened the log](l6-backup-shortened-the-log.md)
- [L7: A replica was ready before it held the log again](l7-ready-before-the-backfill.md)
- [L8: A follower acknowledged appends that only a copy of the cluster had](l8-forwarded-to-a-copy.md)
- [L8: Disks of a staging copy replaced the log](l8-staging-disks.md)
- [L9: `append --lines` lied about what it had written](l9-append-lines-lied.md)
- [L10: A restart on a full WAL dropped batches that a vote rested on](l10-restart-dropped-voted-batches.md)
- [M1: Peers ignored a rejoined replica's reports of room](m1-rejoined-replica-gave-no-credit.md)
- [M2: A majority that included a copying replica refused every append](m2-copying-replica-gave-no-credit.md)
- [M3: A voter that copied for long stopped voting](m3-copying-voter.md)
- [M4: A catch-up never ended while the rows changed quickly](m4-rows-never-exact.md)
- [M5: Jitter that reordered packets got appends refused](m5-deep-jitter.md)
- [M6: One old disk that never voted stalled or stopped the intact replicas](m6-two-witnesses.md)
- [M7: A star never started if its centre had missed two rejoins](m7-star-whose-centre-was-away.md)
- [M8: A connected replica sent no batch for minutes](m8-pacer-debt.md)
- [M9: A member's second address never linked on a slow network](m9-second-address.md)
- [M10: A full pipe on standard error hung the replica](m10-full-log-pipe.md)
- [M11: A short fault gets appends refused when each site has one wire](m11-backlog-refused.md)
- [M12: A very thin link without a queue carried no large append](m12-thin-policer.md)
- [M13: After many restarts an old disk exited with 65, and after many disks a new one never voted](m13-many-restarts.md)
- [M14: A member's port with leading zeros hung a replica](m14-long-port.md)
- [M15: A replica that lagged never learned the outcomes that it had missed](m15-missed-outcomes.md)
- [M16: A peer whose WAL had hung counted as live](m16-hung-wal-counted-as-live.md)
- [M16: A removed member can forge slots for a replica that hears nobody else](m16-members-and-slow-sources.md)
- [M16: A silent member was removed while its log was needed](m16-silent-member-removed.md)
- [M16: A source that trickled was never passed over](m16-trickling-source.md)
- [M17: A majority that was linked as a chain deadlocked in one slot](m17-chain-deadlock.md)
- [M18: Replies that nobody awaited filled a new member's link](m18-abandoned-replies.md)
- [S1: A stranger aborted a replica with a few QUIC packets](s1-drained-twice.md)
- [S2: A handshake that never ended aborted a replica](s2-endless-handshake.md)
- [S3: Strangers' QUIC packets filled a replica's memory](s3-strangers-fill-memory.md)
- [S4: Idle connections made replicas exit](s4-out-of-descriptors.md)
- [S5: A revoked follower still wrote](s5-revoked-forwarder.md)
- [S6: One reader stopped all reads at a replica](s6-read-lockout.md)
- [S7: An admin of one prefix froze every replica](s7-slow-rights.md)
- [S8: A burst of conditions held up everyone's appends](s8-work-not-charged.md)
- [S9: A caller with no rights kept a repaired replica down](s9-old-store-kept-open.md)
- [T0 (b): A test took a proven fork for a failure](t0-a-test-raced-its-own-copy.md)
- [T0 (a): One low disk told clients that all were full](t0-one-low-disk-refused-for-all.md)
- [T1, T2: The simulator and the lab could not find a replica that stays behind](t1-t2-what-the-tests-excused.md)
- [W1: A broken upload was committed in part](w1-truncated-upload.md)
- [W2: Followers and subscribers showed half of an atomic batch](w2-half-a-batch.md)
- [W3: A retry said "not written" of an append that was in the log](w3-retry-said-not-written.md)
- [W4: One attempt's refusal was given for another that was then written](w4-refusal-for-other-attempts.md)
- [W5: A replica with an empty or old disk said that existing keys were absent](w5-lost-disk-answered-too-soon.md)
- [W6: A Python lock had two holders](w6-python-lock-outlived-its-loss.md)
- [W7: `lock` missed processes that `/proc` hides](w7-lock-missed-hidden-processes.md)
- [W8: A restore used positions and tokens again](w8-restore-reused-tokens.md)
- [W9: Clients mixed a cluster with its copy](w9-clients-mixed-histories.md)
- [W10: A follower understated its staleness](w10-follower-staleness.md)
- [W10: A lock's holder did not count the time for which it was suspended](w10-locks-ignored-suspensions.md)
- [W11: A follower deleted other programs' files, and accepted a replica's folder](w11-follower-folder.md)
- [W11: Python's `subscribe()` began late, and `lock` lost its exit code](w11-subscribe-and-sigchld.md)
- [A first subscriber that never got an entry, and three smaller faults](a-first-subscriber-got-nothing.md)
- [A test of a retry without a majority hung once](a-retry-without-a-majority-hung.md)
- [A backfill takes nothing from a peer whose epoch it has forgotten](backfill-from-far-behind.md)
- [A backup that spanned a restart had no stamp](backup-across-a-restart.md)
- [A copy of the cluster answers for a bare position of the original](bare-positions.md)
- [A replica behind a neighbour keeps to the pace of links that the majority does not need](behind-a-neighbour.md)
- [Heavy loss under jitter cut good links to nothing](busy-after-heavy-loss.md)
- [On a busy host, a flood holds up appends and a new feed stays slow](busy-hosts.md)
- [A lagger that hears only laggers stalls a star or a chain](chain-of-laggers.md)
- [A chain is slow after a restart, and a lagger passes on no outcomes](chains-are-slow.md)
- [A wall clock that was set back while a follower was stopped understated its staleness](clock-set-back-while-stopped.md)
- [A power loss just after the folders were copied into place lost the whole log](copied-files-were-never-synced.md)
- [A copy of the cluster took the appends of sessions that it could not check](copies-that-cannot-be-checked.md)
- [A copy's disk that is far behind passed for the original's](copy-from-far-behind.md)
- [A copy took the link from the lanes, and the gaps that it left cost a second copy](copy-leaves-gaps.md)
- [A copy passed over its only source for ever](copy-passes-over-its-only-source.md)
- [A copy without its stamps passed for a folder that never had any](copy-without-stamps.md)
- [A link to a peer that did not hear the replica shut its lane](deaf-peer-shut-the-lane.md)
- [Beside other programs' files, a batch of deletes got `BUSY` for ever](deletes-busy-beside-other-files.md)
- [Denied appends held up everyone's appends](denied-appends-held-up-the-applier.md)
- [A crowded replica discarded entries that only it retained](discard-lost-the-longest-log.md)
- [A delay that drifts was taken for a queue](drifting-delay.md)
- [Entries' times were seconds too early](early-times.md)
- [A large error lost its code](errors-overflowed-the-trailers.md)
- [Writing over bytes whose sync has failed](failed-sync.md)
- [Two false alarms of the simulator's checks](false-alarms-of-the-simulator.md)
- [A replica that a move left running raises a false alert of a fork](false-fork-after-a-move.md)
- [A replica that fetched old slots lost ground while a fifth of all messages were lost](fetching-under-heavy-loss.md)
- [A flood of single deletes puts much work ahead of other appends](flood-of-deletes.md)
- [A flood of handshakes kept members apart on a slow network](flood-outlasts-slow-handshake.md)
- [A follower that stands before the parting goes with a copy of the cluster](follower-before-the-parting.md)
- [A follower's copy without its stamps was not in doubt](follower-copy-without-stamps.md)
- [A follower that was behind hopped between its sources, and never got a page](follower-hops-between-sources.md)
- [A follower answered a revision that had been compacted](follower-missed-a-compaction.md)
- [A follower took appends before it could forward them](follower-ready-before-it-could-forward.md)
- [Disks without a free byte named ways out that could not work](full-disks-named-ways-that-fail.md)
- [Half of a catch-up from a copy of the cluster was joined to the original's state](half-a-catch-up-from-a-copy.md)
- [A misled lagger could mislead every replica](hearsay-spread-a-false-log.md)
- [A follower could not be read from its oldest position](hedged-read-at-a-follower.md)
- [A replica whose disk had hung said that it was ready](hung-disk-was-ready.md)
- [A lookup that hung on the disk hung the whole client port](hung-lookup-hung-the-port.md)
- [A replica whose reads had hung kept its followers and subscribers](hung-reads-kept-subscribers.md)
- [A replica that was behind when every disk filled gave up its store, and did not say why reads failed](lagger-among-full-disks.md)
- [A replica that missed a removal carries that member's forgeries to the others](lagger-carries-forgeries.md)
- [A majority that lagged waited for a current peer that crawled](lagging-majority-waits-for-a-crawler.md)
- [The last member of a cluster deleted its damaged store](last-member-deleted-its-store.md)
- [Deep reordering could take a replica past 1 GiB](links-outside-the-memory-sum.md)
- [Small simulated disks could not delete every key](long-keys-on-small-disks.md)
- [Long keys with short values take over twice their size on disk](long-keys-outgrow-the-bound.md)
- [A copy whose round took over a minute never ended under load](long-round-never-exact.md)
- [A transfer crawls for a minute after its path has grown a second longer](longer-path-reopens-slowly.md)
- [Two old stores wait for each other if the one that must go first retains most](longest-log-must-go-first.md)
- [A catch-up onto a low disk dropped a stream's deletes](low-disk-dropped-a-streams-deletes.md)
- [A majority whose stores are all behind is slow to answer again](majority-whose-stores-are-all-behind.md)
- [Hostile sources added up at a follower](many-hostile-sources.md)
- [A change of members stayed with one endpoint, even a silent one](member-change-stays-with-one-endpoint.md)
- [Appends are refused when most packets are seconds late](most-packets-seconds-late.md)
- [A folder with no room for its first note was moved unnoticed](moved-without-a-note.md)
- [A replica that had discarded its store never became ready](never-ready-after-a-discard.md)
- [A new member waited for one that had never started](newcomer-waited-for-unstarted-member.md)
- [The roll call found no witness just after a removal](no-witness-after-a-removal.md)
- [The retained log could begin in the middle of a request](oldest-entry-within-a-request.md)
- [A volume that had run once on a clone passed for proven](one-run-on-a-clone.md)
- [Outcomes that a lagging replica missed were lost when its peers restarted](outcomes-lost-in-restarts.md)
- [A read was refused when its client had nowhere else to go](read-refused-with-nowhere-to-go.md)
- [A read ended at one node that lacked the data, while another had it](reads-ended-at-a-node-that-lacked-them.md)
- [At a replica that cannot catch up, appends that the log refused kept their credit](refusals-keep-their-credit.md)
- [A replica closed its ports when its file system refused to overwrite](refused-overwrites-closed-the-ports.md)
- [A removal was reported before it was durable, and the removed member went on answering](removal-answered-too-soon.md)
- [A removed member that kept reconnecting put padding on every link](removed-member-causes-padding.md)
- [A repaired replica had no room for the log that its peers hold](repaired-store-holds-values-twice.md)
- [After a pause on full wires, a retry waits behind fresh appends](retries-wait-behind-fresh-appends.md)
- [A revoked key could read what was written after its revocation](revoked-key-read-on.md)
- [Replicas claimed to serve while nothing could commit](serving-while-nothing-commits.md)
- [A start in a crowded pool trimmed acknowledged entries](shrunken-pool-trimmed-the-log.md)
- [A slow feed stopped a follower's appends](slow-feed-stopped-appends.md)
- [A listing that is slower than the horizon never succeeds](slow-listing-expires.md)
- [A volume that was rolled back to a snapshot lost acknowledged appends](snapshot-of-a-volume.md)
- [Spikes of delay stall a cluster whose wires are half full](spikes-of-delay.md)
- [A stale backup was taken from a disk that nobody had verified](stale-backup-of-an-unverified-disk.md)
- [Late packets of a dead process set off a storm of roll calls](storm-of-roll-calls.md)
- [A stream in pieces took a follower past 1 GiB](stream-pins-buffers.md)
- [A catch-up crawls under deep jitter](streams-under-deep-jitter.md)
- [A client behind a load balancer stayed with a replica that was cut off](stuck-behind-a-balancer.md)
- [A replica that kept pausing never believed a peer again](stutter-never-in-touch.md)
- [A subscription that had just begun held up its site's appends](subscription-overshoots.md)
- [Text was misread on its way into the CLI, and printed raw on its way out](text-in-and-out-of-the-cli.md)
- [A read by time was answered as of a much earlier position](time-fell-back-to-a-kept-position.md)
- [A running transfer joined two histories](transfer-changes-history.md)
- [A slot that trickles in ends a copy of the state](trickle-ends-a-copy.md)
- [The simulator had no operator for a disk that a twin had accused](twin-needed-an-operator.md)
- [A follower acknowledged an append at a copy whose log it could not yet tell from the original's](two-equal-logs.md)
- [A batch that no slot covered kept a WAL from being freed](uncovered-batch-pinned-the-wal.md)
- [Undecided slots fill every WAL, and no store can then apply them](undecided-slots-fill-every-wal.md)
- [An unknown command was skipped](unknown-commands-were-skipped.md)
- [A disk that nobody knew waited for ever for voters that had been removed](unknown-disk-after-replacements.md)
- [A majority waited for batches that a deaf peer would never send](unsent-at-a-deaf-owner.md)
- [A short pause can leave shared uplinks overloaded for as long as the load lasts](uplinks-stay-overloaded.md)
- [Links of under 0.5 Mbit/s carry far less of the log than their rate](very-thin-links.md)
- [A new disk asked for its vote without end](vote-asked-for-without-end.md)
- [A vouched folder that had never run joined staging's volumes to a replica that was away](vouched-folder-that-never-ran.md)
- [Vouched volumes from staging replaced the log beside a replica that was away](vouched-staging-volumes.md)
- [A lasting flood, or one under many names, still held up everyone](work-outgrew-the-window.md)
- [Reads of the past named wrong revisions](wrong-revisions.md)

## Fixed in release 0.5.0

- [1060: Disk use passed its bound just after the retention was lowered](1060-disk-use-passed-its-bound.md)
- [1181: At a partial successor, a read from position 0 begins before the gap](1181-a-partial-successor-reads-from-before-its-gap.md)
- [2000: A purged value stayed in the rows](2000-a-purged-value-stayed-in-the-rows.md)
- [2002: A range of some thousand keys took minutes](2002-a-large-range-took-minutes.md)
- [2003: One query made its replica refuse all reads](2003-one-query-stopped-all-reads.md)
- [2004: A key that was purged often was never erased](2004-a-key-that-was-purged-often-was-never-erased.md)
- [2100: A proxy that was cut off sent no heartbeat](2100-a-cut-off-proxy-sent-no-heartbeat.md)
- [2101: An entry at a stream's start was marked `continued`](2101-an-entry-at-a-streams-start-was-marked-continued.md)
- [2102: A purged value stayed in a follower's lost entries](2102-a-purged-value-stayed-in-lost-entries.md)
- [2103: A mirror showed an empty file after a power loss](2103-a-mirror-showed-an-empty-file.md)
- [2105: A proxy called an interrupted snapshot `TRIMMED`](2105-a-proxy-called-an-interrupted-snapshot-trimmed.md)
- [2106: One slow clock dated writes before an outage](2106-a-slow-clock-dated-writes-before-an-outage.md)
- [2201: Go's and Python's mirrors went back to removed members](2201-mirrors-went-back-to-removed-members.md)
- [2202: A mirror took a new cluster, and deleted its copy](2202-a-mirror-took-a-new-cluster.md)
- [2203: Freshness was overstated as a stream aged](2203-freshness-was-overstated-as-a-stream-aged.md)
- [2204: Calls stopped when UDP failed during the switch to frames](2204-calls-stopped-when-udp-failed-during-the-switch.md)
- [2205: A consumer saved a lost position at a successor](2205-a-consumer-saved-a-lost-position.md)
- [2206: A quiet consumer was trimmed after a restore](2206-a-quiet-consumer-was-trimmed-after-a-restore.md)
- [2207: An outage was called a restore after an old refusal](2207-an-outage-was-called-a-restore.md)
- [2208: A follower of other prefixes hid that the log was trimmed](2208-a-follower-of-other-prefixes-hid-trimmed.md)
- [2209: A source that was cut off hid that the log was trimmed](2209-a-source-that-was-cut-off-hid-trimmed.md)
- [2210: Calls stopped behind a balancer that speaks gRPC and passes UDP](2210-calls-stopped-behind-a-grpc-balancer.md)
- [2211: A restarted mirror changed the previous version under its readers](2211-a-restarted-mirror-changed-the-previous-version.md)
- [2212: Opening a blocking Python mirror lost the program's lock](2212-opening-a-python-mirror-lost-a-lock.md)
- [2213: After a restore, a mirror returned to a follower of the old cluster](2213-a-mirror-returned-to-an-old-follower.md)
- [2300: A proxy ended etcd's watches with "future revision"](2300-a-proxy-ended-watches-with-a-future-revision.md)
- [2301: A proxy gave a wrong position for a time](2301-a-proxy-gave-a-wrong-position-for-a-time.md)
- [2302: A proxy told a current subscriber `TRIMMED`](2302-a-proxy-told-a-current-subscriber-trimmed.md)
- [2303: Many watches of one client stalled at a proxy](2303-many-watches-of-one-client-stalled-at-a-proxy.md)
- [2304: A proxy with a late clock skipped the entries since a time](2304-a-proxy-with-a-late-clock-skipped-entries.md)
- [2305: `wait` forgot a follower when its replica lost a disk](2305-wait-forgot-a-follower-with-a-disk.md)
- [2306: A compaction canceled current watches at a proxy](2306-a-compaction-canceled-current-watches-at-a-proxy.md)
- [2307: A watch at a proxy silently missed events](2307-a-watch-at-a-proxy-missed-events.md)
- [2309: A new follower gave a wrong position for a time](2309-a-new-follower-gave-a-wrong-position-for-a-time.md)
- [2400: A restore emptied a role that had been widened](2400-a-restore-emptied-a-widened-role.md)
- [2401: A rollback from an archive always failed on a busy cluster](2401-a-rollback-from-an-archive-failed-under-load.md)
- [2402: A guessed write was dated before it was sent](2402-a-guess-was-dated-before-it-was-sent.md)
- [2403: A wrong clock pruned the whole archive](2403-a-wrong-clock-pruned-the-archive.md)
- [2404: A rollback in steps ignored a write since it was seen](2404-a-rollback-in-steps-ignored-a-write.md)
- [2406: A sound archive was called unsound while it was pruned](2406-a-sound-archive-was-called-unsound.md)
- [2407: An interrupted rollback left the decrypted store](2407-an-interrupted-rollback-left-the-store.md)
- [2408: A survivor that had crashed was said to have stopped for good](2408-a-crashed-survivor-was-said-to-have-stopped.md)
- [2409: The late twin of a `set-retention` undid a later one](2409-a-late-twin-undid-a-later-retention.md)
- [2410: The archive stalled for good behind a thin link](2410-the-archive-stalled-behind-a-thin-link.md)
- [2411: The backup's metric stood still after a succession](2411-the-backups-metric-stood-still.md)
- [2412: A restore missed a missing file, and brought back a purged value](2412-a-restore-missed-a-missing-file.md)
- [2500: A revoked identity wrote through a follower](2500-a-revoked-identity-wrote-through-a-follower.md)
- [2501: Slow subscribers took a proxy past its memory limit](2501-slow-subscribers-took-a-proxy-past-its-memory-limit.md)
- [2502: Stalled backups refused all others](2502-stalled-backups-refused-all-others.md)
- [2503: A plain subscriber got no GOAWAY](2503-a-plain-subscriber-got-no-goaway.md)
- [2504: A slow handshake outlived its authority](2504-a-slow-handshake-outlived-its-authority.md)
- [2505: Open appends kept all their forwarded keys, unpaid](2505-open-appends-kept-their-forwarded-keys.md)
- [2506: Waiting reads kept their whole messages, unpaid](2506-waiting-reads-kept-their-messages.md)
- [2507: An unmapped identity read a new snapshot](2507-an-unmapped-identity-read-a-new-snapshot.md)
- [2508: The job kept its old certificate](2508-the-job-kept-its-old-certificate.md)
- [2509: The right `backup` allowed other calls](2509-the-right-backup-allowed-other-calls.md)
- [2510: One refused certificate hid the others](2510-one-refused-certificate-hid-the-others.md)
- [2511: A flood of rollbacks stalled a follower's other services](2511-rollbacks-stalled-a-followers-other-services.md)
- [2512: A reader made `wait` succeed for a dead follower](2512-a-reader-spoke-for-a-follower.md)
- [2603: Trimming beside etcd's history stopped every replica](2603-trimming-stopped-every-replica.md)
- [2700: A history quota of zero refused every etcd put](2700-a-history-quota-of-zero-refused-etcd-puts.md)
- [2701: The runbook for a new authority took etcd's clients down](2701-a-new-authority-took-etcds-clients-down.md)
- [2702: Replacing a dead member silenced `NoFailureToSpare`](2702-replacing-a-member-silenced-an-alert.md)
- [2703: The proxy could not be installed as written](2703-the-proxy-could-not-be-installed-as-written.md)
- [2704: The backup's manifest could not be added as it said](2704-the-backups-manifest-could-not-be-added-as-written.md)
- [2705: A successor's folder lacked the certificates to revoke](2705-a-successor-lacked-the-certificates-to-revoke.md)
- [2706: Two alerts fired on a healthy new cluster](2706-two-alerts-fired-on-a-new-cluster.md)
- [2801: No snapshot crossed a slow link](2801-no-snapshot-crossed-a-slow-link.md)
- [2804: The job could not write to a bucket with object lock](2804-no-backup-to-a-bucket-with-object-lock.md)
- [2805: A second of 503s ended a restore](2805-a-restore-gave-up-in-a-second.md)
- [2806: Errors of S3 lacked their cause](2806-errors-of-s3-lacked-their-cause.md)
- [2807: A rollback refused a point that a successor had given up](2807-a-rollback-refused-a-lost-point.md)
- [2808: A mirror called a damaged folder fresh](2808-a-mirror-called-a-damaged-folder-fresh.md)
- [2809: A mirror never recovered from a full disk](2809-a-mirror-never-recovered-from-a-full-disk.md)
- [2810: A full archive was never pruned](2810-a-full-archive-was-never-pruned.md)
- [2813: A proxy was ready while it served nothing](2813-a-proxy-was-ready-while-it-served-nothing.md)
- [2900: A forged piece of 2 kB took gigabytes](2900-a-forged-piece-took-gigabytes.md)
- [2901: A verification passed an archive without its log](2901-a-verification-passed-without-the-log.md)
- [2903: A succession was silent about writes that it knew to be missing](2903-a-succession-was-silent-about-known-holes.md)
- [2904: `backup --stale --partial` dropped the WAL in silence](2904-a-partial-last-backup-dropped-the-wal.md)
- [2906: `wait` succeeded for a position that a succession had lost](2906-wait-succeeded-for-a-lost-position.md)
- [2907: A revoked peer key forged an archive's end](2907-a-revoked-key-forged-an-archive.md)
- [2908: A restore gave up on a slow link](2908-a-restore-gave-up-on-a-slow-link.md)
- [2909: A successor omitted a write that its survivor held](2909-a-successor-omitted-a-write-behind-a-hole.md)
- [2910: A service with only a role had no guaranteed share](2910-a-role-gave-no-share.md)
- [2911: A fleet with one role lost all its request IDs](2911-a-fleet-with-a-role-lost-its-request-ids.md)
- [3000: `vouch` took a copy that was cut off for a whole one](3000-a-cut-off-copy-passed-for-whole.md)
- [3001: Replicas named different purges for one entry](3001-replicas-named-different-purges.md)
- [3002: A proxy canceled a watch whose revision was kept](3002-a-proxy-canceled-a-watch-whose-revision-was-kept.md)
- [3003: A succession took a short log, and stopped the whole one](3003-a-succession-took-a-short-log.md)
- [3004: A `set-retention` that was called off trimmed the log](3004-a-retention-that-was-called-off-landed.md)
- [3005: A restore at version 3 trimmed a larger retention](3005-a-restore-trimmed-a-larger-retention.md)
- [3006: A succession purged a value that was put after the purge](3006-a-succession-purged-a-later-guess.md)
- [3007: A transaction got `DISK_FULL` on empty disks](3007-a-transaction-got-disk-full-on-empty-disks.md)
- [3008: A backup from after a purge had the value](3008-a-backup-from-after-a-purge-had-the-value.md)
- [3009: After a power loss, a mirror that was cut off never ran its command](3009-a-mirror-ran-no-command-after-a-power-loss.md)
- [3010: One etcd watch from the past made its replica refuse all reads](3010-one-watch-stopped-all-reads.md)
- [3011: A removal that had timed out landed later, and stopped the cluster for good](3011-a-late-removal-stopped-the-cluster.md)
- [3012: A job reported a hole that a second job had covered](3012-a-covered-hole-was-reported.md)
- [3013: A file that was there was called missing](3013-a-file-that-was-there-was-called-missing.md)
- [3014: A second restore erased a value that nobody had purged](3014-a-second-restore-erased-a-value.md)
- [3015: The archive forgot a purge and a revocation after a succession](3015-the-archive-forgot-a-purge-after-a-succession.md)
- [4000: A removal counted a voter whose store hung](4000-a-removal-counted-a-hung-store.md)
- [4001: A removal counted a voter whose disk was full](4001-a-removal-counted-a-full-disk.md)
- [4002: A denied clean-up left an etcd waiter in the queue](4002-a-denied-clean-up-left-an-etcd-waiter.md)
- [4003: Removals gave up the entries that a small disk lacked](4003-removals-gave-up-the-log-that-small-disks-lack.md)
- [4004: A subscriber heard nothing for 10 s while its page waited for a hung disk](4004-a-subscriber-heard-nothing-from-a-hung-disk.md)
- [4020: A range delete returned what it had spared](4020-a-range-delete-returned-what-it-had-spared.md)
- [4022: A rollback in steps left a broken object](4022-a-rollback-in-steps-left-a-broken-object.md)
- [4023: A dry run differed from its rollback](4023-a-dry-run-differed-from-its-rollback.md)
- [4024: A longest key could not be rolled back](4024-a-longest-key-could-not-be-rolled-back.md)
- [4040: `retire` vouched for a folder that its host knew to be old](4040-retire-vouched-for-an-old-folder.md)
- [4044: The job stayed with a lagging replica](4044-the-job-stayed-with-a-lagging-replica.md)
- [4045: `vouch` took an anchor that was never lasting for proof](4045-vouch-took-a-missing-anchor-for-proof.md)
- [4100: The decision of a void slot could order a survivor's guesses](4100-a-void-slot-could-order-guesses.md)
- [4101: At a successor, a session's reads went back untold](4101-a-session-went-back-untold.md)
- [4111: A restart of an idle cluster left a hole](4111-a-restart-of-an-idle-cluster-left-a-hole.md)
- [4112: A right that was held for a moment came back](4112-a-short-lived-right-came-back.md)
- [4120: A position from a source could crash a follower](4120-a-position-from-a-source-crashed-a-follower.md)
- [4130: Go and Python could call an append in doubt not written](4130-go-and-python-settled-an-append-in-doubt.md)
- [4151: A link resent values to a new key](4151-a-link-resent-values-to-a-new-key.md)
- [4201: A late `identity map` landed after `identity unmap` was refused](4201-a-late-mapping-landed-after-a-refused-unmap.md)
- [4220: After a passing refusal, a mirror took its own cluster for another](4220-a-mirror-took-its-own-cluster-for-another.md)
- [4230: A restore failed on an old piece of restrictions that it did not need](4230-a-restore-needed-every-old-piece-of-restrictions.md)
- [4242: After a clean move, open writes got `ID_TOO_OLD`](4242-a-clean-move-refused-open-writes.md)
- [518: A catch-up can wait for a peer whose store hangs](518-a-catch-up-waits-for-a-hung-store.md)
- [2405: The archive has a hole after a few megabytes](2405-a-hole-after-a-few-megabytes.md)
- [2600: A catch-up starts over for ever while memory is short](2600-a-catch-up-starts-over-while-memory-is-short.md)
- [2601: A catch-up with full tables passes the memory limit](2601-a-catch-up-passes-the-memory-limit.md)
- [2602: A catch-up keeps asking the peers that refuse it](2602-a-catch-up-keeps-asking-peers-that-refuse.md)
- [4110: A restore can misjudge what a successor has changed before its first piece](4110-a-successors-start-is-not-in-the-archive.md)
- [4210: A key's second delete in one batch can get a previous value](4210-a-second-delete-in-one-batch-gets-a-previous-value.md)
- [4211: Just after a native compaction, a follower serves a watch from before it](4211-a-follower-serves-a-watch-from-before-a-native-compaction.md)
- [4221: Without TLS, one lost datagram kept a connection on TCP](4221-one-lost-datagram-keeps-an-open-connection-on-tcp.md)
- [4231: `rollback --archive --id` refuses a point that a successor gave up](4231-a-rollback-with-an-id-refuses-a-point-that-was-given-up.md)
- [4233: A job that starts at a full bucket exits before it prunes](4233-a-job-that-starts-at-a-full-bucket-never-prunes.md)
- [4241: At a successor, a late copy can bring back a deleted or purged key](4241-a-late-copy-brings-back-a-deleted-key.md)
- [4243: A guessed upload can replace a whole object with a broken one](4243-a-guessed-upload-breaks-an-object.md)
- [4250: A follower that is silent at the raise never gets into the log](4250-a-follower-that-is-silent-at-the-raise-is-never-logged.md)
- [4252: At version 4, a waiter's value outlives a purge](4252-a-waiters-value-outlives-a-purge-at-version-4.md)
- [4300: A majority of slow disks stopped commits for seconds](4300-a-majority-of-slow-disks.md)
- [4320: Two requests brought each batch twice](4320-two-requests-brought-each-batch-twice.md)
- [4400: A successor could write a request that had been denied](4400-a-denied-write-was-guessed.md)
- [4440: After a clean move, a successor refused a write that its survivor held](4440-a-clean-move-made-a-successor-refuse-a-guess.md)
- [4441: After a restart, a removal forgot a down member's log](4441-a-removal-forgot-a-down-members-log.md)
- [4442: Beside a successor, an unreadable old piece blocked restores to earlier points](4442-old-restrictions-blocked-a-restore-beside-a-successor.md)
- [4443: Through a follower of another prefix, `stream set` waited in a replica that was cut off](4443-a-stream-set-through-a-follower-of-another-prefix.md)
- [4444: A late `identity distrust` removed an authority that was trusted since](4444-a-late-distrust.md)
- [4445: `identity unmap` hid that its voiding write had failed](4445-unmap-hid-a-failed-write.md)
- [4446: A removal counted a disk that had no free inode](4446-a-removal-counted-a-disk-without-inodes.md)
- [4447: A mirror exited after a glimpse of its own cluster](4447-a-mirror-exited-after-a-glimpse-of-its-own-cluster.md)
- [4460: A `rights add` that still ran undid a later `rights revoke`](4460-a-running-grant-undid-a-revocation.md)
- [4461: A successor that lacked one change of settings refused the later ones](4461-a-successor-dropped-later-settings.md)
- [4463: A replica could not start during `recertify`, or after one that was killed](4463-recertify-wrote-in-place.md)
- [4500: A purged value stayed in a file that was kept for reuse](4500-a-purged-value-stayed-in-a-kept-file.md)
