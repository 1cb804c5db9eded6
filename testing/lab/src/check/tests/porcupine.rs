//! An independent checker must agree with ours.

use super::*;

/// Runs the Go program in `porcupine/` on these events, and returns what it printed.
fn second_opinion(events: Vec<Event>) -> String {
    let folder = tempfile::tempdir().unwrap();
    example::write(folder.path(), example::run(), events);
    let output = std::process::Command::new("go")
        .args(["run", "."])
        .arg(folder.path().join(crate::report::HISTORY_FILE))
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/porcupine"))
        .output()
        .expect("Porcupine needs Go on the PATH");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn porcupine_agrees_on_a_perfect_history_and_on_an_old_read() {
    let mut events = example::events(3000, 20 * MS, 20);
    let opinion = second_opinion(events.clone());
    assert!(opinion.starts_with("linearizable"), "{opinion}");

    let of_key = events[2000..].iter_mut().find_map(|event| match event {
        Event::Read(Read { call, session: None, answer: Some(Answer { seen: Seen::Key { .. }, .. }) }) => {
            Some(call)
        }
        _ => None,
    });
    let call = of_key.unwrap();
    (call.sent, call.done) = (call.sent + 5 * SECOND, call.done + 5 * SECOND);
    assert!(check(&example::history(events.clone())).iter().any(Verdict::is_broken));
    let opinion = second_opinion(events);
    assert!(opinion.starts_with("not linearizable"), "{opinion}");
}
