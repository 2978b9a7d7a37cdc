package dev.ledgerline.bridge;

import java.util.function.UnaryOperator;

/**
 * The native method. It is no part of the API.
 *
 * <p>This package is loaded once for the whole JVM, by a class loader of its own, and so may use
 * only the JDK.
 */
public final class Bridge implements BridgeMxBean, UnaryOperator<byte[]> {
  private static volatile Bridge loaded;
  private final String source;

  private Bridge(String source) {
    this.source = source;
  }

  /** Loads the library from a file. */
  public static Object load(String file, String source) {
    System.load(file);
    loaded = new Bridge(source);
    return loaded;
  }

  /** What {@link #load} gave. */
  public static Object loaded() {
    return loaded;
  }

  @Override
  public String getSource() {
    return source;
  }

  @Override
  public byte[] apply(byte[] request) {
    return call(request);
  }

  private static native byte[] call(byte[] request);

  /** The native method asks this while it waits. */
  private static boolean isInterrupted() {
    return Thread.currentThread().isInterrupted();
  }
}
