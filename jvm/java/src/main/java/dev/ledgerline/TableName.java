package dev.ledgerline;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** How a call names its table, with what the handle adds to each write. */
record TableName(Handle lake, long id, String name, Token token, Long since, Handle transaction) {
  TableName once(Token next) {
    return new TableName(lake, id, name, requireNonNull(next, "token"), since, transaction);
  }

  TableName since(long version) {
    return new TableName(lake, id, name, token, version, transaction);
  }

  TableName within(Handle joined) {
    return new TableName(lake, id, name, token, since, joined);
  }

  Call call(String group, String call) {
    return new Call(group, call).with("table", this);
  }

  JsonNode write(String how, Rows rows, String deleted) {
    return rows.write(call("write", "begin").with("how", how).with("deleted", deleted), lake);
  }

  JsonNode commit(List<Staged> staged) {
    return call("write", "commit")
        .with("staged", staged.stream().map(Staged::toBytes).toList())
        .run();
  }
}
