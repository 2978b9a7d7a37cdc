package dev.ledgerline.bridge;

import javax.management.MXBean;

/** What JMX shows of a loaded native library. It is no part of the API. */
@MXBean
public interface BridgeMxBean {
  /** Where the library came from. */
  String getSource();
}
