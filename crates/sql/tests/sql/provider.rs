use std::sync::Arc;

use arrow::array::{AsArray, record_batch};
use arrow::datatypes::Int64Type;
use datafusion::prelude::SessionContext;
use ledgerline::{Lake, Options, TableOptions, Target};
use ledgerline_sql::Provider;

#[tokio::test]
async fn datafusion_can_query_a_view() {
    let rows = record_batch!(("id", Int64, [1, 2, 3, 4]), ("kg", Int64, [10, 20, 30, 40])).unwrap();
    let lake = Lake::open("memory://", Options::default()).unwrap();
    let table = lake.create_table("t", &rows.schema(), &TableOptions::default()).await.unwrap();
    for (first, count) in [(0, 2), (2, 1), (3, 1)] {
        table.append(rows.slice(first, count)).await.unwrap();
    }
    table.delete(ledgerline_expr::sql("id = 2")).await.unwrap();
    let (session, view) = (SessionContext::new(), table.view(Target::Latest).await.unwrap());
    session.register_table("t", Arc::new(Provider(view))).unwrap();
    for (sql, expected) in
        [("select sum(kg) from t where id < 4", 40), ("select count(*) from t", 3)]
    {
        let answer = session.sql(sql).await.unwrap().collect().await.unwrap();
        assert_eq!(answer[0].column(0).as_primitive::<Int64Type>().value(0), expected);
    }
}
