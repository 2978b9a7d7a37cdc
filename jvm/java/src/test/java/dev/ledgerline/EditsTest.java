package dev.ledgerline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.junit.jupiter.api.Test;

/** Statements that name their old rows by id. */
class EditsTest extends WithLake {
  private static final EditPlan UPDATE =
      new EditPlan(EditPlan.Operation.UPDATE, null, true, false, null);

  /** Puts a row in place of the first that the table got, which is said to have this key. */
  private void replaceFirstRow(Table table, long oldKey, long id, long kg) {
    try (TableView view = table.latest();
        Upload upload = view.destination().stageEdits(lake, UPDATE);
        var old = StructVector.empty("_row_id", allocator)) {
      old.addOrGet("_row_id", FieldType.nullable(Fixtures.LONG), BigIntVector.class).setSafe(0, 0);
      old.addOrGet("id", FieldType.nullable(Fixtures.LONG), BigIntVector.class).setSafe(0, oldKey);
      old.setIndexDefined(0);
      old.setValueCount(1);
      VectorSchemaRoot row = batch(id, kg);
      upload.write(VectorSchemaRoot.of(row.getVector(0), row.getVector(1), old));
      view.destination().commitEdits(lake, UPDATE, view, List.of(upload.finish()));
    }
  }

  @Test
  void rowsThatAreNamedWithAnotherKeyAreRefused() {
    Table table = keyed("t");
    table.append(pairs(1, 10, 2, 20));
    Throwable refusal = catchThrowable(() -> replaceFirstRow(table, 2, 2, 21));
    assertThat(Fixtures.rows(table)).containsExactly("1 10", "2 20");
    assertThat(refusal)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("id and key");
    assertThatThrownBy(() -> replaceFirstRow(table, 1, 2, 21))
        .hasMessageContaining("duplicate key");
    replaceFirstRow(table, 1, 3, 30);
    assertThat(Fixtures.rows(table)).containsExactly("2 20", "3 30");
  }
}
