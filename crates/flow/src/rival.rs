//! Chooses one of the designs that we are comparing. This module goes once they have been measured.

use std::sync::LazyLock;

/// Whether the environment's `RIVAL` names this design: `loss`, `target`, `unprobed`, `direct`, `all-hold` or `values-first`.
pub fn rival(name: &str) -> bool {
    static CHOSEN: LazyLock<String> = LazyLock::new(|| std::env::var("RIVAL").unwrap_or_default());
    *CHOSEN == name
}
