package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpansTest extends WithSpark {
  @Test
  void spansMeanWhatTheyDoInTheLakesSql() {
    sql("CREATE TABLE t (id INT) TBLPROPERTIES ('retention' = '3M')");
    assertThat(lake.table("t").latest().settings().retention().toDays()).isEqualTo(91);
    refuses("ALTER TABLE t SET TBLPROPERTIES ('retention' = '90')", "with its unit");
    refuses("CREATE TABLE u (id INT) TBLPROPERTIES ('grace' = '90')", "with its unit");
  }
}
