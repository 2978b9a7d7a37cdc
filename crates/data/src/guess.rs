//! The type for a new column that is given as text: the first that keeps every value.

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};

use crate::text::{Number, clock_and_zone, from_text, map_leaves};

/// Corrects a type that was guessed from what values look like, by trying them all.
#[derive(Debug)]
pub struct Guess {
    first: DataType,
    leaves: Vec<Leaf>,
}

#[derive(Debug, Default)]
struct Leaf {
    /// The types that have kept every value so far, best first.
    candidates: Vec<DataType>,
    /// The most digits before a point and after one. None once a value is no plain number.
    places: Option<(i64, i64)>,
    has_fraction: bool,
    has_zoned: bool,
    has_local: bool,
}

impl Guess {
    /// Starts from the type that the values look like.
    pub fn new(first: &DataType) -> Self {
        let mut leaves = Vec::new();
        map_leaves(first, &mut |kind| {
            let candidates = match kind {
                DataType::Null => Vec::new(),
                DataType::Float64 => vec![DataType::Int64, DataType::UInt64, DataType::Float64],
                _ => vec![kind.clone()],
            };
            let places = kind.is_numeric().then_some((0, 0));
            leaves.push(Leaf { candidates, places, ..Leaf::default() });
            kind.clone()
        });
        Self { first: first.clone(), leaves }
    }

    /// Takes in values of the type [`crate::as_text`] of the first guess.
    pub fn see(&mut self, array: &ArrayRef) {
        let (mut unseen, mut leaves) = (vec![array.clone()], self.leaves.iter_mut());
        while let Some(array) = unseen.pop() {
            if array.data_type().is_nested() {
                unseen.extend(array.to_data().child_data().iter().rev().cloned().map(make_array));
            } else if let Some(leaf) = leaves.next() {
                leaf.see(&array);
            }
        }
    }

    /// The type. Values that no other would keep stay text.
    pub fn finish(&self) -> DataType {
        let mut kinds = self.leaves.iter().map(Leaf::kind);
        map_leaves(&self.first, &mut |_| kinds.next().flatten().unwrap_or(DataType::Utf8))
    }
}

impl Leaf {
    fn see(&mut self, array: &ArrayRef) {
        let Some(texts) = array.as_string_opt::<i32>() else { return };
        if self.candidates.first().is_some_and(DataType::is_temporal) {
            for (_, zone) in texts.iter().flatten().map(clock_and_zone) {
                *if zone.is_empty() { &mut self.has_local } else { &mut self.has_zoned } = true;
            }
            if let ([DataType::Timestamp(_, zone)], true) =
                (&mut self.candidates[..], self.has_zoned)
            {
                *zone = Some("UTC".into());
            }
        } else if self.places.is_some() || self.candidates.iter().any(DataType::is_numeric) {
            texts.iter().flatten().for_each(|text| self.see_number(text));
        }
        self.candidates.retain(|kind| from_text(array, kind).is_ok());
    }

    fn see_number(&mut self, text: &str) {
        let is_whole = !text.contains(|it: char| !it.is_ascii_digit() && !"+-".contains(it));
        // Such as the postcode 007, or a telephone number.
        let is_code = matches!(text.trim_start_matches('-').as_bytes(), [b'0', b'0'..=b'9', ..])
            || is_whole && text.starts_with('+');
        let number = Number::of(text).filter(|_| !is_code);
        if is_code {
            self.candidates.clear();
        }
        self.has_fraction |= !is_whole;
        let places = self.places.zip(number.map(|number| number.places()));
        self.places = places.map(|(most, these)| (most.0.max(these.0), most.1.max(these.1)));
    }

    fn kind(&self) -> Option<DataType> {
        // Whole numbers never become floats, in which two ids may be one.
        let suits = |kind: &&DataType| match kind {
            DataType::Timestamp(..) => !(self.has_zoned && self.has_local),
            _ => !kind.is_numeric() || kind.is_floating() == self.has_fraction,
        };
        let decimal = || {
            let (before, after) = self.places?;
            (before + after <= DECIMAL128_MAX_PRECISION.into())
                .then_some(DataType::Decimal128(DECIMAL128_MAX_PRECISION, after as i8))
        };
        self.candidates.iter().find(suits).cloned().or_else(decimal)
    }
}
