use ledgerline_bucket::Hedging;
use ledgerline_format::Error;

use crate::{Fixture, json, schema};

#[tokio::test]
async fn a_damaged_file_is_corrupt_and_never_gives_other_rows() {
    let rows = json(&schema(&[("n", "Int64"), ("l", "List(Utf8)")]), r#"{"n": 1, "l": ["a"]} {}"#);
    let mut table = Fixture::new(&rows, &[]);
    table.write(&rows).await.unwrap();
    let key = table.source(&table.files[0].file.location).key;
    let whole = table.objects.get(&key, None, Hedging::Idle).await.unwrap().unwrap().bytes;

    for at in 0..whole.len() {
        table.objects.put(&key, whole.slice(..at), Hedging::Idle).await.unwrap();
        assert!(matches!(table.read_all().await, Err(Error::Corrupt { key: k, .. }) if k == key));
        for flip in [0x01, 0x04, 0x80] {
            let mut altered = whole.to_vec();
            altered[at] ^= flip;
            table.objects.put(&key, altered.into(), Hedging::Idle).await.unwrap();
            match table.read_all().await {
                Ok(read) => assert!(at < "PAR1".len() && read == rows, "byte {at}"),
                Err(error) => assert!(matches!(error, Error::Corrupt { .. }), "{error:?}"),
            }
        }
    }
    table.objects.delete(std::slice::from_ref(&key)).await.unwrap();
    assert_eq!(table.read_all().await, Err(Error::missing(&key)));
}
