//! Batches from other libraries, which arrive unchecked.
//!
//! Arrow reads wherever an array's offsets point, and panics at a null where a type allows none.
#![allow(unsafe_code, reason = "Arrow's own check refuses sound arrays")]

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ByteView, MAX_INLINE_VIEW_LEN, OffsetSizeTrait, RecordBatch,
    RecordBatchOptions, make_array,
};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;

type Result<T> = std::result::Result<T, ArrowError>;

/// Takes the batches of one call.
#[derive(Default)]
pub struct Receiver {
    /// The dictionaries and runs of the last batch, which the next may share. They are held, so
    /// that nothing else can come to lie at their addresses.
    earlier: Vec<ArrayData>,
    checked: Vec<ArrayData>,
}

impl Receiver {
    /// The same rows, if they lie within their buffers. Only a table says which parts are required.
    pub fn receive(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (mut fields, mut columns) = (Vec::new(), Vec::new());
        for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            let name = field.name();
            let named = |why| ArrowError::CDataInterface(format!("{name:?} is malformed: {why}"));
            self.check_bounds(column).map_err(named)?;
            let column = make_array(optional(column.to_data(), false));
            fields.push(Field::clone(field).with_data_type(column.data_type().clone()));
            columns.push(column);
        }
        self.earlier = std::mem::take(&mut self.checked);
        let schema = Schema::new_with_metadata(fields, batch.schema_ref().metadata().clone());
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        RecordBatch::try_new_with_options(Arc::new(schema), columns, &options)
    }

    /// Of a list's items only its own are checked, since many batches may be slices of one array.
    fn check_bounds(&mut self, array: &dyn Array) -> Result<()> {
        use DataType::*;
        let data = array.to_data();
        let items = match data.data_type() {
            _ if data.is_empty() => return Ok(()),
            Utf8 | Binary | List(_) | Map(..) => Some(between_offsets::<i32>(&data)?),
            LargeUtf8 | LargeBinary | LargeList(_) => Some(between_offsets::<i64>(&data)?),
            ListView(_) => Some(viewed_items::<i32>(&data)?),
            LargeListView(_) => Some(viewed_items::<i64>(&data)?),
            Utf8View | BinaryView => return check_views(&data),
            Dictionary(..) | RunEndEncoded(..) if self.was_checked(&data) => {
                return check_reach(data);
            }
            Dictionary(..) | RunEndEncoded(..) => data.validate_values().map(|()| None)?,
            _ => None,
        };
        data.child_data().iter().try_for_each(|child| {
            let items = items.clone().unwrap_or(0..child.len());
            self.check_bounds(&make_array(child.clone()).slice(items.start, items.len()))
        })
    }

    /// Whether the last batch had the same dictionary or runs. Only long ones are remembered.
    fn was_checked(&mut self, data: &ArrayData) -> bool {
        let shared = data.child_data();
        if shared[0].len() <= data.len() {
            return false;
        }
        self.checked.push(data.clone());
        self.earlier.iter().any(|it| {
            it.data_type() == data.data_type()
                && it.child_data().iter().zip(shared).all(|(old, new)| old.ptr_eq(new))
        })
    }
}

/// Checks only the keys of a dictionary, or that the last run ends after the last row.
fn check_reach(data: ArrayData) -> Result<()> {
    let mut children = data.child_data().to_vec();
    if let DataType::RunEndEncoded(..) = data.data_type() {
        children[0] = children[0].slice(children[0].len() - 1, 1);
    }
    // SAFETY: this is only checked, and the check reads none of the values of runs.
    unsafe { data.into_builder().child_data(children).build_unchecked() }.validate_values()
}

fn between_offsets<O: OffsetSizeTrait>(data: &ArrayData) -> Result<Range<usize>> {
    let offsets = &data.buffer::<O>(0)[..=data.len()];
    let room = data.child_data().first().map_or_else(|| data.buffers()[1].len(), ArrayData::len);
    match (offsets[0].to_usize(), offsets[data.len()].to_usize()) {
        (Some(first), Some(last)) if last <= room && offsets.is_sorted() => Ok(first..last),
        _ => Err(out_of_bounds()),
    }
}

fn viewed_items<O: OffsetSizeTrait>(data: &ArrayData) -> Result<Range<usize>> {
    let (offsets, sizes) = (data.buffer::<O>(0), data.buffer::<O>(1));
    let (mut first, mut last) = (usize::MAX, 0);
    for row in (0..data.len()).filter(|row| sizes[*row] != O::zero()) {
        match offsets[row].to_usize().zip(sizes[row].to_usize()) {
            Some((start, size)) if start + size <= data.child_data()[0].len() => {
                (first, last) = (first.min(start), last.max(start + size));
            }
            _ if data.is_null(row) => {}
            _ => return Err(out_of_bounds()),
        }
    }
    Ok(first.min(last)..last)
}

/// The view of a null may point anywhere.
fn check_views(data: &ArrayData) -> Result<()> {
    let (views, texts) = (data.buffer::<u128>(0), &data.buffers()[1..]);
    let is_sound = |row: usize| {
        let view = ByteView::from(views[row]);
        let end = view.offset as usize + view.length as usize;
        view.length <= MAX_INLINE_VIEW_LEN
            || texts.get(view.buffer_index as usize).is_some_and(|text| end <= text.len())
            || data.is_null(row)
    };
    if (0..data.len()).all(is_sound) { Ok(()) } else { Err(out_of_bounds()) }
}

fn out_of_bounds() -> ArrowError {
    ArrowError::InvalidArgumentError("an offset is out of order or out of bounds".to_owned())
}

/// The same array with no required part, but for the entries and keys of maps.
fn optional(data: ArrayData, is_entries: bool) -> ArrayData {
    use DataType::*;
    let is_map = matches!(data.data_type(), Map(..));
    let children = Vec::from_iter(data.child_data().iter().map(|it| optional(it.clone(), is_map)));
    let kind_of = |at: usize| children[at].data_type().clone();
    let part = |(at, field): (usize, &Arc<Field>)| {
        let is_optional = field.is_nullable() || !(is_map || (is_entries && at == 0));
        Arc::new(Field::clone(field).with_data_type(kind_of(at)).with_nullable(is_optional))
    };
    let kind = match data.data_type() {
        Struct(members) => Struct(members.iter().enumerate().map(part).collect()),
        List(item) => List(part((0, item))),
        LargeList(item) => LargeList(part((0, item))),
        ListView(item) => ListView(part((0, item))),
        LargeListView(item) => LargeListView(part((0, item))),
        FixedSizeList(item, length) => FixedSizeList(part((0, item)), *length),
        Map(entries, is_sorted) => Map(part((0, entries)), *is_sorted),
        RunEndEncoded(ends, values) => RunEndEncoded(ends.clone(), part((1, values))),
        Dictionary(keys, _) => Dictionary(keys.clone(), Box::new(kind_of(0))),
        _ => return data,
    };
    // SAFETY: the buffers and the layout stay, and the type only allows more.
    unsafe { data.into_builder().data_type(kind).child_data(children).build_unchecked() }
}
