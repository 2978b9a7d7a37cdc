//! The Puffin files that hold Iceberg's deletion vectors. No I/O.

use std::ops::Range;

use ledgerline::deletion_vector::MAGIC;
use ledgerline_format::IdSet;
use serde_json::{Value, json};

const PUFFIN: &[u8] = b"PFA1";
const ROW_POSITION: i32 = 2_147_483_645;

/// A file of many vectors, as it is written.
pub struct Puffin {
    bytes: Vec<u8>,
    blobs: Vec<Value>,
}

impl Puffin {
    pub fn new() -> Self {
        Self { bytes: PUFFIN.into(), blobs: Vec::new() }
    }

    /// Adds the dead positions of one data file, and says where they lie.
    pub fn push(&mut self, data_path: &str, positions: &IdSet) -> std::io::Result<Range<u64>> {
        let (start, mut body) = (self.bytes.len() as u64, MAGIC.to_vec());
        positions.serialize_into(&mut body)?;
        self.bytes.extend((body.len() as u32).to_be_bytes());
        self.bytes.extend(&body);
        self.bytes.extend(crc32fast::hash(&body).to_be_bytes());
        let end = self.bytes.len() as u64;
        self.blobs.push(json!({
            "type": "deletion-vector-v1",
            "fields": [ROW_POSITION],
            "snapshot-id": -1,
            "sequence-number": -1,
            "offset": start,
            "length": end - start,
            "properties": {"referenced-data-file": data_path, "cardinality": positions.len().to_string()},
        }));
        Ok(start..end)
    }

    pub fn finish(mut self) -> Vec<u8> {
        let footer = json!({"blobs": self.blobs}).to_string();
        let (length, flags) = ((footer.len() as u32).to_le_bytes(), [0; 4]);
        self.bytes.extend([PUFFIN, footer.as_bytes(), &length, &flags, PUFFIN].concat());
        self.bytes
    }
}
