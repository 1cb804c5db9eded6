//! How many subscriptions a node serves, and whose.

use quorumline_api::Error;

use crate::limits::{OWNER_SUBSCRIPTIONS_MAX, ROOT_SUBSCRIPTIONS_RESERVE, SUBSCRIPTIONS_MAX};
use crate::port::{Owner, Pool, Portion};

pub struct Places {
    common: Pool,
    for_root: Pool,
}

impl Places {
    pub fn new() -> Self {
        Self {
            common: Pool::with_fixed_share(SUBSCRIPTIONS_MAX, OWNER_SUBSCRIPTIONS_MAX),
            for_root: Pool::with_fixed_share(ROOT_SUBSCRIPTIONS_RESERVE, ROOT_SUBSCRIPTIONS_RESERVE),
        }
    }

    /// Fails with `BUSY`.
    pub fn take(&self, owner: &Owner) -> Result<Portion, Error> {
        self.common.take(owner, 1).or_else(|busy| match owner {
            Owner::Service(name) if name.is_root() => self.for_root.take(owner, 1),
            _ => Err(busy),
        })
    }
}

#[cfg(test)]
mod tests {
    use quorumline_state::ServiceName;

    use super::*;

    #[test]
    fn a_second_service_gets_all_that_the_first_has_left_and_root_still_gets_some() {
        let places = Places::new();
        let held = ["first", "second", "third", "root"].map(|name| {
            let owner = Owner::Service(ServiceName::parse(name.as_bytes()).unwrap());
            Vec::from_iter(std::iter::from_fn(|| places.take(&owner).ok()))
        });
        assert_eq!(held.each_ref().map(Vec::len), [26_214, 32_768 - 26_214, 0, 64]);
    }
}
