package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ProgressTest {
  @Test
  void statesOfTheFirstFormatAreReadAndSavedAgain() throws Exception {
    String head = "00000001" + "0000000000000007" + "000177" + "0000000000000005";
    String batches = "00000001" + "0000000000000009" + "00000001" + "00000002" + "0102";
    Progress old = Progress.fromBytes(HexFormat.of().parseHex(head + batches));
    Progress again = Progress.fromBytes(old.toBytes());
    assertThat(again)
        .extracting(Progress::table, Progress::writer, Progress::saved, Progress::last)
        .containsExactly(7L, "w", 5L, 9L);
    assertThat(again.pending().get(0).staged().get(0).toBytes()).containsExactly(1, 2);
  }
}
