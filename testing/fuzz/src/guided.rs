//! One target, named by `FUZZ_TARGET`, under libFuzzer. `cargo xtask fuzz` builds and runs it.

#![no_main]

use std::sync::LazyLock;

use quorumline_fuzz::{Dice, TARGETS, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let wanted = std::env::var("FUZZ_TARGET").unwrap_or_default();
    let Some((_, target)) = TARGETS.iter().find(|(name, _)| *name == wanted) else {
        TARGETS.iter().for_each(|(name, _)| println!("{name}"));
        std::process::exit(2)
    };
    *target
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET(&mut Dice::guided(input)));
