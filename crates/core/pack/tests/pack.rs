//! What a pack gives back, what it saves, and what its size reveals.

use std::io::Read;

use quorumline_pack::{Garbled, Item, Reader, Writer, pack, unpack};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Items = Vec<(&'static str, Vec<u8>)>;

fn items(items: &Items) -> impl Iterator<Item = Item<'_>> {
    items.iter().map(|(author, bytes)| Item { author: author.as_bytes(), bytes })
}

fn joined(items: &Items) -> Vec<u8> {
    items.iter().flat_map(|(_, bytes)| bytes).copied().collect()
}

fn random(rng: &mut ChaCha8Rng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill_bytes(&mut bytes);
    bytes
}

fn flag(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let (is_on, percent, at) = (rng.random_bool(0.5), rng.random_range(0..100), rng.next_u32());
    format!(r#"{{"enabled":{is_on},"rollout_percent":{percent},"updated_at":{at},"rules":[]}}"#).into()
}

fn mixture(seed: u64, count: usize, bytes_max: usize) -> Items {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let item = |_| {
        let (author, length) = (["", "a", "b", "c"][rng.random_range(0..4)], rng.random_range(0..bytes_max));
        (author, if rng.random_ratio(1, 4) { random(rng, length) } else { flag(rng).repeat(length / 64) })
    };
    (0..count).map(item).collect()
}

fn stream(all: &Items) -> Vec<u8> {
    let mut writer = Writer::new(Vec::new()).unwrap();
    items(all).for_each(|item| writer.push(item).unwrap());
    writer.finish().unwrap()
}

fn read(stream: &[u8]) -> Option<Vec<u8>> {
    let mut plain = Vec::new();
    Reader::new(stream).read_to_end(&mut plain).ok().map(|_| plain)
}

#[test]
fn any_mixture_comes_back_in_order_within_its_exact_size() {
    let mixtures = (0..300).map(|seed| mixture(seed, seed as usize % 40, 2000));
    let packs = Vec::from_iter(mixtures.filter_map(|all| Some((pack(items(&all))?, joined(&all)))));
    assert!(packs.len() > 200);
    for (packed, plain) in packs {
        assert_eq!(unpack(&packed, plain.len() - 1), Err(Garbled));
        assert_eq!(unpack(&packed, plain.len()), Ok(plain));
    }
}

#[test]
fn small_values_shrink_together_although_their_authors_take_turns() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let all = Vec::from_iter(["a", "b", "c"].repeat(10).into_iter().map(|author| (author, flag(rng))));
    assert!(pack(items(&all)).unwrap().len() < joined(&all).len() * 2 / 3);
}

#[test]
fn random_values_and_those_of_no_author_are_not_packed() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    // They would shrink to a hundredth if they were tried.
    assert_eq!(pack(items(&vec![("a", random(rng, 256)); 100])), None);
    assert_eq!(pack(items(&vec![("", vec![0; 256]); 100])), None);
    assert_eq!(pack([]), None);
}

#[test]
fn a_right_guess_shortens_a_pack_only_if_the_secret_is_the_guessers_own() {
    let gain = |author| {
        let [wrong, right] =
            ["password=tnayzqcvhsblorwkdmix", "password=ximdkwrolbshvcqzyant"].map(|secret| {
                let guess = ("spy", [b"password=ximdkwrolbshvcqzyant", &[b' '; 500][..]].concat());
                pack(items(&vec![guess, (author, secret.into())])).unwrap().len()
            });
        wrong - right
    };
    assert!(gain("spy") > 10 && gain("victim") == 0 && gain("") == 0);
}

#[test]
fn a_garbled_pack_never_panics_or_passes_its_bound() {
    let all = mixture(1, 12, 600);
    let (packed, bytes_max) = (pack(items(&all)).unwrap(), joined(&all).len());
    for index in 0..packed.len() {
        assert_eq!(unpack(&packed[..index], bytes_max), Err(Garbled));
        for bits in [1, 0x7f, 0x80, 0xff] {
            let mut changed = packed.clone();
            changed[index] ^= bits;
            assert!(unpack(&changed, bytes_max).unwrap_or_default().len() <= bytes_max);
        }
    }
}

#[test]
fn a_stream_of_any_length_reads_back_and_leaves_what_follows_it() {
    for all in [mixture(1, 0, 1), mixture(2, 5, 500), mixture(3, 9, 3 << 20), vec![("a", vec![7; 1 << 20])]] {
        let (plain, stream) = (joined(&all), stream(&all));
        assert!(read(&stream) == Some(plain.clone()) && read(&plain) == Some(plain.clone()));
        let (followed, mut got) = ([&stream, &b"more"[..]].concat(), vec![0; plain.len()]);
        let mut rest = &followed[..];
        Reader::new(&mut rest).read_exact(&mut got).unwrap();
        assert!(got == plain && (rest == b"more" || plain.is_empty()));
    }
}

#[test]
fn any_damage_to_a_chunk_is_noticed() {
    let sound = stream(&mixture(1, 12, 600));
    for index in 8..sound.len() {
        let mut changed = sound.clone();
        changed[index] ^= 1 << (index % 8);
        assert_eq!(read(&changed), None);
        assert!(index == 8 || read(&sound[..index]).is_none());
    }
}

/// Backups hold such streams, so every later release must read this one.
#[test]
fn a_stream_of_the_first_release_reads_back() {
    let all =
        vec![("a", b"one ".repeat(50)), ("", b"two".into()), ("b", b"three".into()), ("a", b"one".into())];
    assert_eq!(read(include_bytes!("first.stream")), Some(joined(&all)));
}
