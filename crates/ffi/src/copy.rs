//! Copies of batches that share no memory with them.
//!
//! A batch may lie in a NumPy array or a socket's buffer, which its maker fills again for the next
//! one. A write holds many batches before it encodes them.
#![allow(unsafe_code, reason = "Arrow's own check refuses sound arrays")]

use arrow::array::{
    Array, ArrayData, AsArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN, MutableArrayData,
    RecordBatch, RecordBatchOptions, make_array,
};
use arrow::buffer::Buffer;
use arrow::datatypes::{ByteViewType, DataType};
use arrow::error::ArrowError;
use arrow_select::dictionary::garbage_collect_any_dictionary;

type Result<T> = std::result::Result<T, ArrowError>;

/// The same rows, in memory of their own.
pub fn copy(batch: &RecordBatch) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(|column| copy_array(column).map(make_array));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(batch.schema(), columns.collect::<Result<_>>()?, &options)
}

fn copy_array(array: &dyn Array) -> Result<ArrayData> {
    let data = array.to_data();
    let mut copy = MutableArrayData::try_new(vec![&data], false, data.len())?;
    copy.try_extend(0, 0, data.len())?;
    unshare(copy.freeze())
}

/// Arrow's own copy still shares the values of a dictionary and the long texts of a view. Those may
/// serve many batches, so only what this one uses is taken.
fn unshare(data: ArrayData) -> Result<ArrayData> {
    match data.data_type() {
        DataType::Dictionary(..) => {
            let used = garbage_collect_any_dictionary(make_array(data).as_any_dictionary())?;
            let used = used.as_any_dictionary();
            Ok(used.with_values(make_array(copy_array(used.values())?)).to_data())
        }
        DataType::Utf8View => unshare_texts(make_array(data).as_string_view()),
        DataType::BinaryView => unshare_texts(make_array(data).as_binary_view()),
        _ if data.child_data().iter().any(is_shared) => {
            let children = data.child_data().iter().cloned().map(unshare).collect::<Result<_>>()?;
            // The check would refuse a required member that is null within a null further out.
            // SAFETY: each child has the type, the length and the values of the one it replaces.
            Ok(unsafe { data.into_builder().child_data(children).build_unchecked() })
        }
        _ => Ok(data),
    }
}

fn is_shared(data: &ArrayData) -> bool {
    matches!(data.data_type(), DataType::Dictionary(..) | DataType::Utf8View | DataType::BinaryView)
        || data.child_data().iter().any(is_shared)
}

/// Many rows may view one text, and then the buffers are the smaller to copy.
fn unshare_texts<T: ByteViewType>(views: &GenericByteViewArray<T>) -> Result<ArrayData> {
    let views = &tidied(views);
    let (data, whole) = (views.to_data(), views.data_buffers().iter().map(Buffer::len).sum());
    if views.total_buffer_bytes_used() < whole {
        return Ok(views.gc().into());
    }
    let buffers = Vec::from_iter(data.buffers().iter().map(|it| Buffer::from(it.as_slice())));
    data.into_builder().buffers(buffers).build()
}

/// The view of a null may point anywhere, and Arrow would follow it. Java leaves any bytes after a
/// short text, and Arrow would compare them.
fn tidied<T: ByteViewType>(texts: &GenericByteViewArray<T>) -> GenericByteViewArray<T> {
    let views = texts.views().iter().enumerate().map(|(row, view)| match *view as u32 {
        _ if texts.is_null(row) => 0,
        length @ ..MAX_INLINE_VIEW_LEN => view & ((1 << (u32::BITS + 8 * length)) - 1),
        _ => *view,
    });
    let buffers = texts.data_buffers().to_vec().into();
    // SAFETY: each view has the text that it had, or an empty one.
    unsafe { GenericByteViewArray::new_unchecked(views.collect(), buffers, texts.nulls().cloned()) }
}
