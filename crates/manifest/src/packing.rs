//! Columns as a relay sends them. Nothing is stored so.
//!
//! A stored number is MessagePack within Zstandard, and takes some 20 ns to read. Here each group of
//! numbers has one width in bits, so a number takes one load and a shift, and about as few bytes.

use std::sync::Arc;

use bytes::{Buf, Bytes};

/// So many numbers share a width.
const GROUP: usize = 32;
/// A wider number might not lie within one load of eight bytes, and so takes all 64 bits.
const WIDEST: u32 = 56;

/// Something that can be written to bytes, and read back exactly.
pub trait Pack: Sized {
    fn pack(&self, out: &mut Vec<u8>);

    /// Takes it from the front of `input`. Its memory is in proportion to the bytes taken.
    fn unpack(input: &mut Bytes) -> Option<Self>;

    fn to_packed(&self) -> Bytes {
        let mut out = Vec::new();
        self.pack(&mut out);
        out.into()
    }
}

/// Implements [`Pack`] for a struct, whose fields must all be named. Those after `;` are left out.
macro_rules! packed {
    ($type:ident { $($field:ident),* $(; $($other:ident),*)? }) => {
        impl $crate::packing::Pack for $type {
            fn pack(&self, out: &mut Vec<u8>) {
                $($crate::packing::Pack::pack(&self.$field, out);)*
            }

            fn unpack(input: &mut bytes::Bytes) -> Option<Self> {
                Some(Self {
                    $($field: $crate::packing::Pack::unpack(input)?,)*
                    $($($other: Default::default(),)*)?
                })
            }
        }
    };
}
pub(crate) use packed;

/// Seven bits to a byte.
impl Pack for u64 {
    fn pack(&self, out: &mut Vec<u8>) {
        let mut left = *self;
        while left >= 0x80 {
            out.push(left as u8 | 0x80);
            left >>= 7;
        }
        out.push(left as u8);
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        let length = input.iter().take(10).position(|byte| *byte < 0x80)? + 1;
        let number = input[..length].iter().rfold(0, |it, byte| it << 7 | u64::from(byte & 0x7f));
        input.advance(length);
        Some(number)
    }
}

impl Pack for i32 {
    fn pack(&self, out: &mut Vec<u8>) {
        u64::from(self.cast_unsigned()).pack(out);
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        u32::try_from(u64::unpack(input)?).ok().map(u32::cast_signed)
    }
}

pub fn pack_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    (bytes.len() as u64).pack(out);
    out.extend_from_slice(bytes);
}

pub fn unpack_bytes(input: &mut Bytes) -> Option<Bytes> {
    let length = usize::try_from(u64::unpack(input)?).ok()?;
    (length <= input.len()).then(|| input.split_to(length))
}

impl<T: Pack> Pack for Option<T> {
    fn pack(&self, out: &mut Vec<u8>) {
        out.push(self.is_some().into());
        self.iter().for_each(|it| it.pack(out));
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        if input.try_get_u8().ok()? == 0 { Some(None) } else { T::unpack(input).map(Some) }
    }
}

impl<T: Pack> Pack for Box<T> {
    fn pack(&self, out: &mut Vec<u8>) {
        (**self).pack(out);
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        T::unpack(input).map(Box::new)
    }
}

impl<T: Pack> Pack for Arc<T> {
    fn pack(&self, out: &mut Vec<u8>) {
        (**self).pack(out);
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        T::unpack(input).map(Arc::new)
    }
}

impl<T: Pack> Pack for Vec<T> {
    fn pack(&self, out: &mut Vec<u8>) {
        (self.len() as u64).pack(out);
        self.iter().for_each(|it| it.pack(out));
    }

    fn unpack(input: &mut Bytes) -> Option<Self> {
        (0..u64::unpack(input)?).map(|_| T::unpack(input)).collect()
    }
}

/// Writes the numbers themselves or their steps, whichever is shorter.
pub fn pack_numbers(numbers: &[u64], out: &mut Vec<u8>) {
    (numbers.len() as u64).pack(out);
    let Some(first) = numbers.first() else { return };
    let (mut plain, mut stepped) = (vec![0], vec![1]);
    pack_groups(numbers, &mut plain);
    first.pack(&mut stepped);
    let steps = Vec::from_iter(numbers.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])));
    pack_groups(&steps, &mut stepped);
    out.extend(if plain.len() <= stepped.len() { plain } else { stepped });
}

pub fn unpack_numbers(input: &mut Bytes) -> Option<Vec<u64>> {
    let count = usize::try_from(u64::unpack(input)?).ok()?;
    let mut numbers = Vec::with_capacity(count.min(input.len().saturating_mul(GROUP)));
    let is_stepped = count > 0 && input.try_get_u8().ok()? != 0;
    if is_stepped {
        numbers.push(u64::unpack(input)?);
    }
    while numbers.len() < count {
        unpack_group(input, GROUP.min(count - numbers.len()), &mut numbers)?;
    }
    if is_stepped {
        let mut last = 0u64;
        for number in &mut numbers {
            last = last.wrapping_add(*number);
            *number = last;
        }
    }
    Some(numbers)
}

/// Each group has its lowest number as a signed one, a width, and how far each number is above that.
fn pack_groups(numbers: &[u64], out: &mut Vec<u8>) {
    for group in numbers.chunks(GROUP) {
        let lowest = group.iter().map(|it| it.cast_signed()).min().unwrap_or(0);
        let above = || group.iter().map(|it| it.wrapping_sub(lowest.cast_unsigned()));
        let needed = u64::BITS - above().fold(0, |all, it| all | it).leading_zeros();
        let width = if needed > WIDEST { u64::BITS } else { needed };
        (lowest << 1 ^ lowest >> 63).cast_unsigned().pack(out);
        out.push(width as u8);
        let (mut bits, mut held) = (0u128, 0);
        for number in above() {
            (bits, held) = (bits | u128::from(number) << held, held + width);
            if held >= u64::BITS {
                out.extend((bits as u64).to_le_bytes());
                (bits, held) = (bits >> u64::BITS, held - u64::BITS);
            }
        }
        out.extend(&bits.to_le_bytes()[..held.div_ceil(8) as usize]);
    }
}

fn unpack_group(input: &mut Bytes, count: usize, numbers: &mut Vec<u64>) -> Option<()> {
    let (folded, width) = (u64::unpack(input)?, usize::from(input.try_get_u8().ok()?));
    let lowest = folded >> 1 ^ (folded & 1).wrapping_neg();
    if width == 0 {
        numbers.resize(numbers.len() + count, lowest);
        return Some(());
    }
    let (mask, length) = (u64::MAX >> 64usize.checked_sub(width)?, (count * width).div_ceil(8));
    let mut padded = [0; GROUP * 8 + 8];
    input.try_copy_to_slice(&mut padded[..length]).ok()?;
    numbers.extend((0..count).map(|row| {
        let bit = row * width;
        let word = padded[bit / 8..].first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
        lowest.wrapping_add(word >> (bit % 8) & mask)
    }));
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn numbers_come_back_whatever_their_width(
            (start, step) in any::<(u64, i8)>(),
            noise in vec(any::<u64>(), 0..100),
            shift in 0..=64u32,
        ) {
            let trend = |row: i64| start.wrapping_add_signed(row * i64::from(step));
            let number = |(it, row): (&u64, _)| trend(row).wrapping_add(it.unbounded_shr(shift));
            let (numbers, mut out) = (Vec::from_iter(noise.iter().zip(0..).map(number)), vec![]);
            pack_numbers(&numbers, &mut out);
            let mut input = Bytes::from(out);
            prop_assert_eq!(unpack_numbers(&mut input), Some(numbers));
            prop_assert!(input.is_empty());
        }

        #[test]
        fn any_bytes_give_no_more_than_a_group_each(bytes in vec(any::<u8>(), 0..300)) {
            let numbers = unpack_numbers(&mut Bytes::from(bytes.clone()));
            prop_assert!(numbers.is_none_or(|it| it.capacity() <= bytes.len() * GROUP));
        }
    }
}
