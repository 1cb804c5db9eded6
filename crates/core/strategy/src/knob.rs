pub fn knobs() -> &'static [u64; 8] {
    static K: std::sync::OnceLock<[u64; 8]> = std::sync::OnceLock::new();
    K.get_or_init(|| ["ARB", "DOWN", "HEDGE", "MEM", "LEARN", "A", "B", "C"].map(|n| std::env::var(n).ok().and_then(|v| v.parse().ok()).unwrap_or(0)))
}
pub fn ms(i: usize) -> std::time::Duration { std::time::Duration::from_millis(knobs()[i]) }
