//! The type for a new column that is given as text: the first that keeps every value.

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, TimeUnit};

use crate::dates::{from_any_format, from_format};
use crate::text::{Number, clock_and_zone, from_text, map_leaves};

const NUMBERS: [DataType; 3] = [DataType::Int64, DataType::UInt64, DataType::Float64];
/// Anything shorter is more likely a code, such as 20270105 or 1234-5-6.
const SHORTEST_DATE: usize = "2027-01-05".len();

/// Finds a column's type by trying all its values.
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
    /// Whether its values are text, which does not say that one is a number.
    is_of_text: bool,
    /// Whether one is digits with an E among them, which is a number only beside fractions.
    may_have_codes: bool,
    has_zoned: bool,
    has_local: bool,
    has_clock: bool,
    /// Whether some text was blank, which every other type takes for null.
    has_blank: bool,
    values: usize,
    /// How many values have digits, and no letters.
    figures: usize,
    /// The first value that is neither a number nor in the form of a date.
    odd: Option<String>,
}

impl Guess {
    /// Starts from the type that the values look like.
    pub fn new(first: &DataType) -> Self {
        let mut leaves = Vec::new();
        map_leaves(first, &mut |kind| {
            let candidates = match kind {
                DataType::Null => Vec::new(),
                DataType::Float64 => NUMBERS.into(),
                _ => vec![kind.clone()],
            };
            let places = kind.is_numeric().then_some((0, 0));
            leaves.push(Leaf { candidates, places, ..Leaf::default() });
            kind.clone()
        });
        Self { first: first.clone(), leaves }
    }

    /// Starts from text that may stand for anything that is not nested.
    pub fn of_text() -> Self {
        let mut candidates = [&NUMBERS[..], &[DataType::Boolean, DataType::Date32]].concat();
        // Whole seconds would refuse the fractions of a later file, and cannot be widened.
        for unit in [TimeUnit::Microsecond, TimeUnit::Nanosecond] {
            candidates
                .extend([None, Some("UTC".into())].map(|zone| DataType::Timestamp(unit, zone)));
        }
        let leaf = Leaf { candidates, places: Some((0, 0)), is_of_text: true, ..Leaf::default() };
        Self { first: DataType::Utf8, leaves: vec![leaf] }
    }

    /// Takes in what a guess with the same start has made of later values.
    pub fn merge(&mut self, later: Self) {
        self.leaves.iter_mut().zip(later.leaves).for_each(|(leaf, later)| leaf.merge(later));
    }

    /// If a column is text though half of it looks like numbers or dates: a value that is neither.
    pub fn spoiler(&self) -> Option<&str> {
        let spoilt = |leaf: &&Leaf| leaf.kind().is_none() && leaf.figures * 2 >= leaf.values;
        self.leaves.iter().find(spoilt)?.odd.as_deref()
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

    /// Notes that a null which it has seen was written as blank text.
    pub fn see_blank(&mut self) {
        self.leaves.iter_mut().for_each(|leaf| leaf.has_blank = true);
    }

    /// The type. Values that no other would keep stay text, and nulls alone have the null type.
    pub fn finish(&self) -> DataType {
        let kind = |leaf: &Leaf| match leaf.values {
            0 if leaf.has_blank => DataType::Utf8,
            0 => DataType::Null,
            _ => leaf.kind().unwrap_or(DataType::Utf8),
        };
        let mut kinds = self.leaves.iter().map(kind);
        map_leaves(&self.first, &mut |_| kinds.next().unwrap_or(DataType::Null))
    }
}

impl Leaf {
    fn see(&mut self, array: &ArrayRef) {
        self.values += array.len() - array.logical_null_count();
        let Some(texts) = array.as_string_opt::<i32>() else { return };
        let texts = || texts.iter().flatten();
        let is_truth =
            |text: &str| ["true", "false"].iter().any(|it| it.eq_ignore_ascii_case(text));
        // With points it may be the number of a release.
        let may_be_date = |text: &str| text.len() >= SHORTEST_DATE && text.as_bytes()[4] != b'.';
        self.candidates.retain(|kind| match kind {
            DataType::Boolean => texts().all(is_truth),
            _ => {
                (!kind.is_temporal() || texts().all(may_be_date))
                // Most types fail at once, and need not prepare the other values.
                && from_text(&array.slice(0, array.len().min(8)), kind).is_ok()
                && from_text(array, kind).is_ok()
            }
        });
        if self.candidates.iter().any(DataType::is_temporal) {
            texts().for_each(|text| self.see_time(text));
        }
        for text in texts() {
            if self.places.is_none() && !self.candidates.iter().any(DataType::is_numeric) {
                break;
            }
            self.see_number(text);
        }
        if !self.candidates.is_empty() {
            self.figures += array.len() - array.null_count();
            return;
        }
        let is_figure =
            |it: &&str| !it.contains(char::is_alphabetic) && it.contains(char::is_numeric);
        let is_odd = |it: &&str| Number::of(it).is_none() && from_format(it, "%Y-%m-%d").is_none();
        self.figures += texts().filter(is_figure).count();
        self.odd = self.odd.take().or_else(|| texts().find(is_odd).map(|it| format!("{it:.80}")));
    }

    fn merge(&mut self, later: Self) {
        self.candidates.retain(|kind| later.candidates.contains(kind));
        self.widen(later.places);
        self.has_fraction |= later.has_fraction;
        self.may_have_codes |= later.may_have_codes;
        self.has_zoned |= later.has_zoned;
        self.has_local |= later.has_local;
        self.has_clock |= later.has_clock;
        self.has_blank |= later.has_blank;
        self.values += later.values;
        self.figures += later.figures;
        self.odd = self.odd.take().or(later.odd);
    }

    fn widen(&mut self, places: Option<(i64, i64)>) {
        let both = self.places.zip(places);
        self.places = both.map(|(most, these)| (most.0.max(these.0), most.1.max(these.1)));
    }

    fn see_time(&mut self, text: &str) {
        let respelt = from_any_format(text);
        let (clock, zone) = clock_and_zone(respelt.as_deref().unwrap_or(text));
        self.has_clock |= !clock.is_empty();
        *if zone.is_empty() { &mut self.has_local } else { &mut self.has_zoned } = true;
    }

    fn see_number(&mut self, text: &str) {
        let is_whole = !text.contains(|it: char| !it.is_ascii_digit() && !"+-".contains(it));
        // Such as the postcode 007, or a telephone number.
        let is_code = matches!(text.trim_start_matches('-').as_bytes(), [b'0', b'0'..=b'9', ..])
            || is_whole && text.starts_with('+');
        let number = Number::of(text).filter(|_| !is_code);
        if is_code {
            self.candidates.retain(|kind| !kind.is_numeric());
        }
        // Such as the part 4812E07. Programs print an exponent with a point or a sign.
        let is_unmarked = self.is_of_text
            && number.is_some()
            && text.bytes().all(|it| it.is_ascii_digit() || b"eE".contains(&it));
        *if is_unmarked { &mut self.may_have_codes } else { &mut self.has_fraction } |= !is_whole;
        self.widen(number.map(|number| number.places()));
    }

    fn kind(&self) -> Option<DataType> {
        if self.may_have_codes && !self.has_fraction {
            return None;
        }
        // Whole numbers never become floats, in which two ids may be one.
        let suits = |kind: &&DataType| match kind {
            DataType::Date32 => !self.has_clock,
            DataType::Timestamp(_, None) => !self.has_zoned,
            DataType::Timestamp(_, Some(_)) => !self.has_local,
            _ => !kind.is_numeric() || kind.is_floating() == self.has_fraction,
        };
        let decimal = || {
            let (before, after) = self.places?;
            (before + after <= DECIMAL128_MAX_PRECISION.into())
                .then_some(DataType::Decimal128(DECIMAL128_MAX_PRECISION, after as i8))
        };
        self.candidates.iter().find(suits).cloned().or_else(decimal).filter(|_| self.values > 0)
    }
}
