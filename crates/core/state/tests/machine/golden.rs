//! What each version of the commands looks like, and what applying them yields.

use quorumline_golden::Page;
use xxhash_rust::xxh3::Xxh3;

use super::*;

/// Small enough that the workload meets every limit and every eviction.
const TABLES: Limits = Limits { outcomes_max: 300, clients_max: 30, leased_keys_max: 4, services_max: 6 };
const COMMANDS: usize = 4_000;
const COMMANDS_PER_LINE: usize = 500;

/// A fixed stream of commands. Its random numbers are its own, so that no library can change them.
struct Workload {
    state: u64,
    sequence: u64,
    issued_at: u64,
    /// Only the operations that this version of the commands has are used.
    version: u8,
}

impl Workload {
    fn below(&mut self, bound: u64) -> u64 {
        self.state = self.state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.state >> 33) % bound
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }

    fn command(&mut self, position: u64) -> Command {
        let token = position.saturating_sub(self.below(6)).max(1);
        match self.below(12) {
            0 => return Command::Expire { token, renewals: self.below(2) },
            1 if self.version >= 5 => return Command::Tick { ticks: self.below(3) },
            2 if self.version >= 6 && self.below(2) == 0 => {
                return Command::Time { ms: position + self.below(9) };
            }
            _ => {}
        }
        self.sequence += self.below(3);
        let client = self.below(2);
        if self.below(20) == 0 {
            self.issued_at = position;
        }
        Command::Request(Request {
            service: name(self.pick(&["root", "root", "a", "a", "a", "b", "b", "b", "hub", "c"])),
            forwarders: Vec::from_iter((self.below(6) == 0).then(|| name("hub"))),
            key_prints: Vec::new(),
            id: id(
                self.issued_at.saturating_sub(self.below(16) / 15 * self.below(30)),
                client,
                self.sequence + 2,
            ),
            after: (self.below(20) == 0).then_some(self.sequence + 1),
            operation: self.operation(token),
        })
    }

    fn operation_with_revisions(&mut self, token: u64, write: Write, flag: bool) -> Operation {
        let (id, key) = (1 + self.below(3), write.key.clone().unwrap());
        let keys = if self.below(2) == 0 { Keys::One(key) } else { Keys::prefix(key.slice(..2)) };
        match self.below(10) {
            0 => Operation::Grant { id: (!flag).then_some(id), ttl_ms: 1000 },
            1 => Operation::KeepAlive { ids: vec![id, 9] },
            2 => Operation::Revoke { id },
            3 => Operation::Compact { revision: token / 2 },
            4 => append(Write { lease: Some(if flag { Tie::Ttl(1000) } else { Tie::Granted(id) }), ..write }),
            _ => {
                let operand = Operand::Number(self.pick(&[Field::Version, Field::Revision, Field::Lease]), 2);
                let relation = self.pick(&[Relation::Equal, Relation::Less, Relation::Greater]);
                let txn = Txn {
                    compares: vec![Compare { keys: keys.clone(), relation, operand }],
                    then: vec![Op::Put { write, keeps_value: false, keeps_lease: flag }],
                    otherwise: vec![Op::Delete { keys, limit: flag.then_some(1) }],
                };
                Operation::Txn {
                    txn,
                    holding: None,
                    allowance: self.pick(&[100, 1000]),
                    keeps_history: false,
                }
            }
        }
    }

    fn operation(&mut self, token: u64) -> Operation {
        let key = format!("{}/{}", self.pick(&["a", "b"]), self.below(8));
        let write = put(&key, &"v".repeat(self.below(200) as usize));
        let flag = self.below(3) == 0 && self.version >= 5;
        if self.version >= 6 && self.below(3) == 0 {
            return self.operation_with_revisions(token, write, flag);
        }
        match self.below(20) {
            0..4 => append(write),
            4..7 => append(Write::delete(bytes(&key))),
            7 => Operation::Append(batch([Write::put(None, bytes("event")), write])),
            8 => put_if(&key, self.pick(&[0, token])),
            9 => append(Write { lease: Some(Tie::Token(token)), ..write }),
            10 => Operation::Append(Batch { holding: Some(token), ..batch([write]) }),
            11..15 => {
                Operation::Acquire { key: bytes(&key), value: bytes("me"), ttl_ms: 1000, guarded: flag }
            }
            15 => Operation::Renew { token },
            16 => Operation::Release { token, force: flag },
            17 => {
                let scope = self.pick(&[".quotas/cluster", ".quotas/default", ".quotas/services/a"]);
                append(put(scope, self.pick(&["live_bytes 600", "live_bytes 3000", "leased_keys 2", ""])))
            }
            _ => {
                let subject = self.pick(&[".rights/a", ".rights/b", ".rights/hub"]);
                append(put(
                    subject,
                    self.pick(&["write", "forward", "forward", "admin a/", "write a/\nread", "admin", ""]),
                ))
            }
        }
    }
}

/// Applies the workload, and notes running hashes of its commands, and of their outcomes and entries.
fn replay(
    page: &mut Page,
    cluster: ClusterVersion,
    version: u8,
    encode: impl Fn(Command) -> Bytes,
) -> Machine {
    let (mut log, mut workload) =
        (Log::at(cluster, TABLES), Workload { state: 1, sequence: 0, issued_at: 0, version });
    let (mut commands, mut results) = (Xxh3::new(), Xxh3::new());
    for count in 1..=COMMANDS {
        let before = log.machine.position();
        let command = encode(workload.command(before));
        let outcome = log.machine.apply(&command, &mut log.ledger).unwrap().map(|answer| answer.outcome);
        let entries = log.ledger.log[before as usize..]
            .iter()
            .map(|it| (it.position, &it.key, &it.value, it.continued));
        commands.update(&command);
        results.update(&postcard::to_stdvec(&(outcome, Vec::from_iter(entries))).unwrap());
        if count % COMMANDS_PER_LINE == 0 {
            let (position, commands, results) = (log.machine.position(), commands.digest(), results.digest());
            page.note(format_args!(
                "{count} commands {commands:016x}: position {position}, results {results:016x}"
            ));
        }
    }
    log.machine
}

/// Versions 1 and 2 name no forwarder, and version 3 one, without a count.
fn encode_old(version: u8, mut command: Command) -> Bytes {
    if let (1 | 2, Command::Request(request)) = (version, &mut command) {
        request.forwarders.clear();
    }
    match &command.encode_at(ClusterVersion::FIRST)[1..] {
        [3, 1, rest @ ..] if version == 3 => [&[3, 3], rest].concat().into(),
        rest => [&[version], rest].concat().into(),
    }
}

/// The file was made by release 0.1.0's own state machine, and is never recorded again.
#[test]
fn commands_of_every_earlier_version_get_the_results_that_release_0_1_gave_them() {
    let mut page = Page::default();
    for version in 1..=4 {
        page.note(format_args!("command version {version}"));
        replay(&mut page, ClusterVersion::FIRST, version, |command| encode_old(version, command));
    }
    assert_eq!(page.text(), include_str!("results-of-0.1.0.txt"));
}

/// Likewise, by the last build before entries had metadata.
#[test]
fn commands_of_version_5_get_the_results_and_the_hash_that_they_had() {
    let mut page = Page::default();
    let machine = replay(&mut page, ClusterVersion::FIRST, 5, |command| encode_old(5, command));
    page.note(format_args!("hash chain {:016x}", machine.results_hash()));
    assert_eq!(page.text(), include_str!("results-of-command-5.txt"));
}

#[test]
fn golden_results() {
    quorumline_golden::check("results", |page, version| {
        let machine = replay(page, version, 6, |command| command.encode_at(version));
        page.note(format_args!("hash chain {:016x}", machine.results_hash()));
        machine
            .rows()
            .for_each(|(key, value)| page.add(format_args!("row {}", quorumline_golden::hex(&key)), value));
    });
}

#[test]
fn golden_commands() {
    let supports = quorumline_version::VersionRange { oldest: ClusterVersion(2), newest: ClusterVersion(3) };
    let release = Release { name: "0.3.0".into(), supports };
    let full = Batch {
        writes: vec![
            Write { lease: Some(Tie::Token(7)), ..put("key", "value") },
            Write::delete(bytes("gone")),
            Write::put(None, bytes("")),
        ],
        conditions: vec![Condition { key: bytes("key"), position: 300 }],
        holding: Some(9),
    };
    let request = |operation| Request { operation, ..Request::append(id(200, 1, 300), Vec::new()) };
    let forwarded = Request {
        forwarders: vec![name("edge"), name("hub")],
        after: Some(299),
        ..request(Operation::Append(full))
    };
    let mut commands = vec![
        Command::Barrier,
        Command::Expire { token: 200, renewals: 3 },
        Command::Tick { ticks: 200 },
        Command::Version(VersionCommand::Advertise { member: 1, release, members: vec![1, 200] }),
        Command::Version(VersionCommand::Raise { to: ClusterVersion(3), members: vec![1, 200] }),
        Command::Request(forwarded),
        Command::Request(request(Operation::Renew { token: 200 })),
    ];
    let range = Keys::Range(KeyRange { start: bytes("a"), end: None });
    let compare = |keys, relation, operand| Compare { keys, relation, operand };
    let txn = Txn {
        compares: vec![
            compare(Keys::One(bytes("key")), Relation::NotEqual, Operand::Value(bytes("value"))),
            compare(Keys::prefix(bytes("a/")), Relation::Greater, Operand::Number(Field::Lease, -1)),
        ],
        then: vec![
            Op::Put { write: put("key", ""), keeps_value: true, keeps_lease: true },
            Op::put(Write { lease: Some(Tie::Granted(7)), ..put("key", "value") }),
            Op::put(Write { lease: Some(Tie::Ttl(1000)), ..put("key", "value") }),
            Op::Delete { keys: range.clone(), limit: Some(5) },
        ],
        otherwise: vec![Op::Txn(Txn::of(vec![Op::Read { keys: range, revision: Some(3) }]))],
    };
    let operations = [
        Operation::Txn { txn, holding: Some(9), allowance: 300, keeps_history: false },
        Operation::Grant { id: Some(7), ttl_ms: 1000 },
        Operation::KeepAlive { ids: vec![7, 300] },
        Operation::Revoke { id: 7 },
        Operation::Compact { revision: 300 },
        Operation::SkipToRevision { revision: 300 },
        Operation::Purge { key: bytes("key") },
        Operation::Retain {
            prefix: bytes("a/"),
            retention: Some(Retention { bytes: 1 << 20, age_ms: Some(1000) }),
            seen: None,
        },
        Operation::Retain { prefix: bytes("a/"), retention: None, seen: None },
    ];
    commands.extend(operations.into_iter().chain(operations_on_queues()).map(request).map(Command::Request));
    commands.extend([Command::Time { ms: 300 }, Command::ExpireGranted { id: 7, renewals: 300 }]);
    for flag in [false, true] {
        let acquire =
            Operation::Acquire { key: bytes("lock"), value: bytes("me"), ttl_ms: 1000, guarded: flag };
        commands.extend(
            [acquire, Operation::Release { token: 200, force: flag }].map(request).map(Command::Request),
        );
    }
    check_commands(&commands);
}

fn check_commands(commands: &[Command]) {
    let key_prints = vec![KeyPrint(1), KeyPrint(300)];
    let with_keys =
        Command::Request(Request { key_prints, ..Request::append(id(200, 1, 300), vec![put("key", "")]) });
    let offer = LogRetentionCommand::Offer { member: 1, bytes: 300, members: vec![1, 200] };
    let retention = [offer, LogRetentionCommand::Set { bytes: 300, changes: 2 }].map(Command::LogRetention);
    let timely = [Some(300), None]
        .map(|bytes| Command::LogRetention(LogRetentionCommand::SetBy { bytes, changes: 2, by_ms: 500 }));
    let operation = Operation::Retain { prefix: bytes("a/"), retention: None, seen: Some(300) };
    let if_unchanged =
        Command::Request(Request { operation, ..Request::append(id(200, 1, 300), Vec::new()) });
    quorumline_golden::check("commands", |page, version| {
        let newer = [&with_keys].into_iter().chain(OF_VERSION_3).filter(|_| version >= ClusterVersion::V3);
        let newer = newer.chain(retention.iter().filter(|_| version >= ClusterVersion::V4));
        let newer = newer.chain(timely.iter().filter(|_| version >= ClusterVersion::V5));
        let newer = newer.chain([&if_unchanged].into_iter().filter(|_| version >= ClusterVersion::V5));
        let followers = FollowersCommand { heard: vec![bytes("a"), bytes("b")], forgotten: vec![bytes("c")] };
        let followers = (version >= ClusterVersion::V5).then_some(Command::Followers(followers));
        let newer = newer.chain(&followers);
        for command in commands.iter().chain(newer) {
            // A released version's page never changes.
            let text = format!("{command:?}").replace(" key_prints: [],", "").replace(", origin: None", "");
            let text = text.replace(", seen: None }", " }");
            page.add(format_args!("{text}"), command.encode_at(version));
            assert_eq!(Command::decode(&command.encode_at(version)).as_ref(), Ok(command));
        }
    });
}

const OF_VERSION_3: &[Command] = &[
    Command::MeasuredTime { ms: 300, measured_ms: 200, is_behind: true },
    Command::Reading(Reading { run: 7, from_ms: 200, to_ms: 300, cursor: 9 }),
];

fn operations_on_queues() -> [Operation; 2] {
    [
        Operation::Claim(Claim {
            key: bytes("key"),
            value: bytes("v"),
            ttl_ms: 3000,
            waiter: 300,
            place_ttl_ms: 1000,
        }),
        Operation::Withdraw { key: bytes("key"), waiter: 300 },
    ]
}
