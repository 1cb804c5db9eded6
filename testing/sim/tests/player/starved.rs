//! Every replica has a tenth of a core.

use crate::case::{Case, FOR_GOOD};

/// The load is then about five times what they carry.
#[test]
fn an_overload_is_kept_out_of_the_lanes_and_goodput_holds() {
    let starve = "kind = 'starve', sites = ['*'], cores = 0.1";
    let case = Case::at_rate(500.0).fault(0.0, FOR_GOOD, starve).rate_from(3.0, 8000.0).rate_from(7.0, 0.0);
    let run = case.play(8.0);
    let is_prompt = |wait: i64| wait < 2_000_000;
    let prompt = run.due_in(5.0..7.0).filter(|append| is_prompt(append.wait())).count();
    assert!(prompt > 2 * 1000, "{prompt} appends of the last two seconds waited for under 2 s");
}
