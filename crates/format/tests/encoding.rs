//! Frames, sets and names: what is written is read back, and nothing else is believed.

use std::collections::BTreeSet;
use std::io::Read;

use ledgerline_format::codec::{self, DecodeError, Framed};
use ledgerline_format::layout::{self, Area};
use ledgerline_format::{
    ClientId, CommitId, CommitKind, FileName, Floor, IdSet, KeySet, List, LogId, RequestId, Root,
    Segment, TableId, Time,
};
use proptest::prelude::*;
use proptest::sample::Index;

/// A frame with a true checksum, around any header and body.
fn frame(version: u8, kind: u8, packing: u8, body: &[u8]) -> Vec<u8> {
    let checked = [&[version, kind, packing], body].concat();
    [b"LDGL".as_slice(), &crc32c::crc32c(&checked).to_le_bytes(), &checked].concat()
}

/// Small enough to be stored plainly, or large enough to be packed.
fn keys() -> impl Strategy<Value = KeySet> {
    prop::collection::vec(any::<u64>(), 0..600).prop_map(KeySet::from_iter)
}

proptest! {
    #[test]
    fn sets_are_read_back(keys in keys(), ids in prop::collection::vec(any::<u64>(), 0..50)) {
        let ids = IdSet::from_iter(ids);
        prop_assert_eq!(codec::decode(&codec::encode(&keys)), Ok(keys));
        prop_assert_eq!(codec::decode(&codec::encode(&ids)), Ok(ids));
    }

    #[test]
    fn any_flipped_bit_or_cut_is_noticed(keys in keys(), at in any::<Index>(), bit in 0..8u8) {
        let mut bytes = codec::encode(&keys).to_vec();
        let at = at.index(bytes.len());
        prop_assert!(codec::decode::<KeySet>(&bytes[..at]).is_err());
        bytes[at] ^= 1 << bit;
        let result = codec::decode::<KeySet>(&bytes);
        prop_assert!(matches!(result, Err(DecodeError::Checksum | DecodeError::NotFramed)));
    }

    #[test]
    fn a_senseless_body_is_an_error(body in any::<Vec<u8>>(), packing in 0..3u8) {
        prop_assert!(codec::decode::<Segment>(&frame(1, Segment::KIND, packing, &body)).is_err());
        prop_assert!(codec::decode::<Root>(&frame(1, Root::KIND, packing, &body)).is_err());
    }

    #[test]
    fn key_sets_agree_with_plain_sets(
        few in prop::collection::btree_set(0..2000u64, 0..6),
        many in prop::collection::btree_set(0..2000u64, 0..500),
    ) {
        let keys = |set: &BTreeSet<u64>| set.iter().rev().chain(set).copied().collect::<KeySet>();
        prop_assert_eq!(keys(&many).len(), many.len());
        prop_assert_eq!(keys(&few).is_disjoint(&keys(&many)), few.is_disjoint(&many));
        prop_assert_eq!(keys(&many).is_disjoint(&keys(&few)), few.is_disjoint(&many));
        prop_assert!(few.iter().all(|key| keys(&many).contains(*key) == many.contains(key)));
    }

    #[test]
    fn file_names_are_read_back_and_sort_by_age(
        stamps in [0..i64::MAX, 0..i64::MAX],
        origin in any::<u64>(),
        number in any::<u32>(),
    ) {
        let [a, b] = stamps.map(|stamp| FileName { stamp: Time(stamp), origin, number });
        let log = LogId::Table(TableId(1));
        let key = |name| layout::file(log, Area::Data, name);
        prop_assert_eq!(layout::file_name(log, Area::Data, &key(a)), Some(a));
        prop_assert_eq!(layout::file_name(LogId::Lake, Area::Data, &key(a)), None);
        prop_assert_eq!(key(a).cmp(&key(b)), a.cmp(&b));
    }

    #[test]
    fn commit_ids_are_read_back((table, stamp, client, sequence) in any::<(u64, i64, u64, u64)>()) {
        let request = RequestId { stamp: Time(stamp), client: ClientId(client), sequence };
        let kind = [CommitKind::Change, CommitKind::Create, CommitKind::Record][table as usize % 3];
        let id = CommitId { table: TableId(table), request, kind };
        prop_assert_eq!(id.to_string().parse(), Ok(id));
    }
}

#[test]
fn another_kind_or_a_later_version_is_told_apart_from_damage() {
    assert_eq!(codec::decode::<KeySet>(&codec::encode(&Floor::Gone)), Err(DecodeError::WrongKind));
    let later = frame(codec::VERSION + 1, Floor::KIND, 0, b"");
    assert_eq!(codec::decode::<Floor>(&later), Err(DecodeError::TooNew(codec::VERSION + 1)));
}

#[test]
fn key_hashes_out_of_order_are_refused() {
    let body =
        |hashes: [u64; 2]| [&[0xc4, 16], hashes.map(u64::to_le_bytes).as_flattened()].concat();
    let decode = |hashes| codec::decode::<KeySet>(&frame(1, KeySet::KIND, 0, &body(hashes)));
    assert_eq!(decode([1, 2]), Ok(KeySet::from_iter([1, 2])));
    assert!(matches!(decode([2, 1]), Err(DecodeError::Malformed(_))));
}

#[test]
fn a_large_key_set_meets_exactly_its_own_keys() {
    use ledgerline_format::KeySet;
    let spread = (1..5000).map(|key: u64| key.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let hashes = Vec::from_iter(spread.chain([0, u64::MAX]));
    let many = KeySet::from_iter(hashes.iter().copied());
    for hash in hashes {
        assert!(!KeySet::from_iter([hash ^ 1, hash]).is_disjoint(&many));
        assert!(many.is_disjoint(&KeySet::from_iter([hash ^ 1])));
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Listing<L>(L);

impl<L: serde::Serialize + serde::de::DeserializeOwned> Framed for Listing<L> {
    const KIND: u8 = 0;
}

#[test]
fn a_list_is_read_back_in_either_form_and_as_last_changed() {
    for length in [0, 2048, 2049, 10_000] {
        let mut numbers = Vec::from_iter(0..length);
        let read = |bytes: &[u8]| codec::decode::<Listing<List<u64>>>(bytes).unwrap();
        let Listing(mut list) = read(&codec::encode(&Listing(List::from(numbers.clone()))));
        assert_eq!((&*list, list.packed_bytes() > 0), (&numbers, length > 2048));
        // Before there were chunks, a list of any length was plain.
        assert_eq!(*read(&codec::encode(&Listing(numbers.clone()))).0, numbers);

        list.push(7);
        numbers.push(7);
        assert_eq!(*read(&codec::encode(&Listing(list))).0, numbers);
    }
}

#[test]
fn an_allowance_covers_the_chunks_within_a_frame() {
    #[derive(Debug, serde::Serialize, serde::Deserialize)]
    struct Names(List<String>);
    impl Framed for Names {
        const KIND: u8 = b'?';
    }
    // Ten chunks of 2 MiB each, which pack to almost nothing.
    let bytes = codec::encode(&Names(vec!["a".repeat(1024); 20_480].into()));
    assert!(bytes.len() < 1 << 16);
    assert_eq!(codec::decode_within::<Names>(&bytes, 20 << 20).unwrap_err(), DecodeError::TooLarge);
    let (names, unpacked) = codec::decode_within::<Names>(&bytes, 21 << 20).unwrap();
    assert_eq!((names.0.len(), unpacked >> 20), (20_480, 20));
    assert!(codec::decode::<Names>(&bytes).is_ok(), "the allowance outlived its call");
}

/// A packed frame of a kind, whose body begins so and goes on with so many zeros.
fn inflating(kind: u8, start: &[u8], zeros: u32) -> Vec<u8> {
    let body = start.chain(std::io::repeat(0).take(zeros.into()));
    frame(1, kind, 1, &zstd::encode_all(body, 1).unwrap_or_default())
}

#[derive(Debug, serde::Serialize, serde::Deserialize)]
struct Texts(List<String>);

#[derive(Debug, serde::Serialize, serde::Deserialize)]
struct Numbers(Vec<u64>);

codec::kinds!(b'x' => Texts, b'y' => Numbers);

#[test]
fn a_small_object_that_would_fill_memory_is_refused() {
    let text = |kind, bytes: u32| {
        inflating(kind, &[&[0x91, 0xdb], &bytes.to_be_bytes()[..]].concat(), bytes)
    };
    let refusal = |object: &[u8]| codec::decode::<Texts>(object).err();
    assert_eq!(refusal(&text(b'x', 1100 << 20)), Some(DecodeError::TooLarge));

    let chunks = vec![bytes::Bytes::from(text(b'A', 100 << 20)); 12];
    let body = codec::to_body(&std::collections::BTreeMap::from([("chunks", chunks)]));
    assert_eq!(refusal(&frame(1, b'x', 0, &body)), Some(DecodeError::TooLarge));

    // Earlier releases did not pad even the largest write, however many values it had.
    let numbers = inflating(b'y', &[0xdd, 1, 0, 0, 0], 1 << 24);
    assert_eq!(codec::decode::<Numbers>(&numbers).unwrap().0.len(), 1 << 24);
    assert_eq!(refusal(&text(b'x', 256 << 20)), None);
}

#[test]
fn what_packs_very_well_is_padded_so_that_it_can_be_read() {
    for (count, length) in [(1, 400 << 20), (40_000, 10 << 10)] {
        let object = codec::encode(&Texts(vec!["a".repeat(length); count].into()));
        assert!((700_000..900_000).contains(&object.len()), "{}", object.len());
        assert_eq!(codec::decode::<Texts>(&object).unwrap().0.len(), count);
    }
}
