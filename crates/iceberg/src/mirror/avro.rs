//! Just enough of Avro's encoding for manifests, whose schemas never vary.
//!
//! Engines find fields by attributes in the schema's text, so that text is written as it is given.

use miniz_oxide::deflate::compress_to_vec;

const FASTEST: u8 = 1;
/// Any 16 bytes do, as nobody splits these files.
const SYNC: &[u8; 16] = b"ledgerline-avro.";

#[derive(Default)]
pub struct Encoder(Vec<u8>);

impl Encoder {
    /// An `int` or a `long`. Nothing here is negative.
    pub fn long(&mut self, number: u64) -> &mut Self {
        let mut zigzag = number << 1;
        while zigzag >= 0x80 {
            self.0.push(zigzag as u8 | 0x80);
            zigzag >>= 7;
        }
        self.0.push(zigzag as u8);
        self
    }

    pub fn boolean(&mut self, value: bool) -> &mut Self {
        self.0.push(value.into());
        self
    }

    pub fn id(&mut self, id: i32) -> &mut Self {
        self.long(id.unsigned_abs().into())
    }

    /// A `string` or `bytes`.
    pub fn bytes(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.long(bytes.as_ref().len() as u64).0.extend_from_slice(bytes.as_ref());
        self
    }

    /// In a union with null, says that the value follows.
    pub fn some(&mut self) -> &mut Self {
        self.long(1)
    }

    pub fn null(&mut self) -> &mut Self {
        self.long(0)
    }

    /// An `array` or a `map`.
    pub fn items<T>(&mut self, items: &[T], mut write: impl FnMut(&mut Self, &T)) -> &mut Self {
        if !items.is_empty() {
            self.long(items.len() as u64);
            items.iter().for_each(|item| write(self, item));
        }
        self.long(0)
    }
}

/// A file of one block.
pub fn container<T>(
    header: &[(&str, &str)],
    records: &[T],
    mut write: impl FnMut(&mut Encoder, &T),
) -> Vec<u8> {
    let mut file = Encoder(b"Obj\x01".to_vec());
    let header = [header, &[("avro.codec", "deflate")]].concat();
    file.items(&header, |out, (key, value)| _ = out.bytes(key).bytes(value)).0.extend(SYNC);
    if !records.is_empty() {
        let mut block = Encoder::default();
        records.iter().for_each(|record| write(&mut block, record));
        file.long(records.len() as u64).bytes(compress_to_vec(&block.0, FASTEST)).0.extend(SYNC);
    }
    file.0
}
