//! A map from positions, as quick as an array for the positions that a correct run can reach.

use std::collections::BTreeMap;

use crate::history::Position;

pub struct ByPosition<T> {
    near: Vec<Option<T>>,
    /// A wrong answer may name any position.
    far: BTreeMap<Position, T>,
}

impl<T: Clone> ByPosition<T> {
    pub fn expecting(positions: usize) -> ByPosition<T> {
        ByPosition { near: vec![None; positions + 1], far: BTreeMap::new() }
    }

    pub fn get(&self, position: Position) -> Option<&T> {
        self.near.get(position as usize).map_or_else(|| self.far.get(&position), Option::as_ref)
    }

    pub fn get_or_insert(&mut self, position: Position, value: T) -> &mut T {
        match self.near.get_mut(position as usize) {
            Some(place) => place.get_or_insert(value),
            None => self.far.entry(position).or_insert(value),
        }
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (Position, &T)> {
        let near = (0..).zip(&self.near).filter_map(|(position, value)| Some((position, value.as_ref()?)));
        near.chain(self.far.iter().map(|(position, value)| (*position, value)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Position, &mut T)> {
        let near =
            (0..).zip(&mut self.near).filter_map(|(position, value)| Some((position, value.as_mut()?)));
        near.chain(self.far.iter_mut().map(|(position, value)| (*position, value)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_beyond_those_expected_are_kept_in_order_and_the_first_value_stays() {
        let mut map = ByPosition::expecting(3);
        for (position, value) in [(Position::MAX, 'a'), (3, 'b'), (4, 'c'), (0, 'd'), (4, 'x'), (3, 'x')] {
            map.get_or_insert(position, value);
        }
        assert!(map.iter().eq([(0, &'d'), (3, &'b'), (4, &'c'), (Position::MAX, &'a')]));
        assert_eq!([1, 4, 5].map(|position| map.get(position)), [None, Some(&'c'), None]);
    }
}
