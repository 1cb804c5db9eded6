//! The seed of this crate's tests. Another shows their margins: `SEED=7 cargo test -p quorumline-feed`.

pub fn seed() -> u64 {
    std::env::var("SEED").map_or(1, |seed| seed.parse().expect("SEED is a number"))
}
