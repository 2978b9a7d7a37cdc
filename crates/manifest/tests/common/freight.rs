//! Files like those of a busy table: eight columns, and partitions that ignore load order.

use ledgerline_format::{Bounds, Change, DataFile, FileName, Location, Time, Value};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::common::{PARTITION, between};

/// The column that follows load order. File `n` holds its values from `n * ROWS`.
pub const SERIAL: i32 = 2;
pub const ROWS: u64 = 1000;

pub struct Freight {
    pub random: StdRng,
    pub made: u64,
    partitions: i64,
    origins: Vec<(u64, u32)>,
}

impl Freight {
    pub fn new(partitions: i64) -> Self {
        let mut random = StdRng::seed_from_u64(1);
        let origins = (0..400).map(|_| (random.random(), 0)).collect();
        Self { random, made: 0, partitions, origins }
    }

    /// Adds `count` files of about `bytes` each.
    pub fn append(&mut self, count: u64, bytes: u64) -> Change {
        Change { add: (0..count).map(|_| self.file(bytes)).collect(), ..Change::default() }
    }

    fn file(&mut self, bytes: u64) -> DataFile {
        let (random, serial) = (&mut self.random, (self.made * ROWS).cast_signed());
        self.made += 1;
        let time = 1_800_000_000_000_000 + serial * 3 + random.random_range(0..500_000);
        let (origin, number) = &mut self.origins[random.random_range(0..400)];
        *number += 1;
        let partition = random.random_range(0..self.partitions);
        let ints = |column, min, max| between(column, Value::Int(min), Value::Int(max));
        let mut text =
            |prefix| Value::Bytes(format!("{prefix}{:05}", random.random_range(0..999)).into());
        let (status, port) =
            (between(4, text("arrived-"), text("void-")), between(5, text("AE"), text("ZA")));
        let bounds = vec![
            ints(1, partition, partition),
            ints(SERIAL, serial, serial + ROWS.cast_signed() - 1),
            ints(3, time - random.random_range(0..3_000_000), time),
            status,
            port,
            between(6, Value::Float(random.random()), Value::Float(random.random_range(9e2..1e3))),
            ints(7, random.random_range(0..100), random.random_range(99_000..100_000)),
            ints(8, 0, 1),
            ints(PARTITION, partition, partition),
        ];
        DataFile {
            location: Location::Own(FileName {
                stamp: Time(time),
                origin: *origin,
                number: *number,
            }),
            bytes: bytes + random.random_range(0..bytes / 8),
            rows: ROWS,
            revision: 0,
            bounds: Bounds(bounds.into()),
            stored_ids: None,
            amends: false,
            seal: None,
            within: None,
        }
    }
}
