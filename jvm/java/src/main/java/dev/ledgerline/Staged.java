package dev.ledgerline;

import java.io.Serializable;

/**
 * A write that is uploaded. Any process may commit it, once and within its table's grace period.
 */
public final class Staged implements Serializable {
  private static final long serialVersionUID = 1L;
  private final byte[] bytes;

  Staged(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Reads what {@link #toBytes} gave. The bytes are checked when they are used. */
  public static Staged fromBytes(byte[] bytes) {
    return new Staged(bytes.clone());
  }

  /** A form to send or to store, which later releases also read. */
  public byte[] toBytes() {
    return bytes.clone();
  }

  /** How many rows it adds. */
  public long rows() {
    return new Call("write", "staged_rows").with("staged", bytes).run().asLong();
  }
}
