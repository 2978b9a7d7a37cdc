package dev.ledgerline.connect;

import java.util.Map;

/** How much a record's key says of what it stands for. */
enum KeyForm {
  /** The record has none, or its table has no key. */
  ABSENT,

  /** It names its columns. */
  NAMED,

  /** It is a lone value, which may be another column's, or the key in another spelling. */
  BARE,

  /** It is a lone value that is an {@link EncodedKey}. */
  ENCODED;

  static KeyForm of(Object key) {
    if (key == null) {
      return ABSENT;
    }
    return key instanceof Map ? NAMED : EncodedKey.is(key) ? ENCODED : BARE;
  }

  boolean isLone() {
    return this == BARE || this == ENCODED;
  }
}
