package dev.ledgerline.flink;

import java.io.IOException;
import java.io.Serializable;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.util.InstantiationUtil;

/** A source's state is records, which Java serializes by the names of their fields. */
final class StateSerializer<T extends Serializable> implements SimpleVersionedSerializer<T> {
  @Override
  public int getVersion() {
    return 1;
  }

  @Override
  public byte[] serialize(T state) throws IOException {
    return InstantiationUtil.serializeObject(state);
  }

  @Override
  public T deserialize(int version, byte[] bytes) throws IOException {
    if (version != getVersion()) {
      throw new IOException("a later release of Ledgerline wrote this source's state: upgrade");
    }
    try {
      return InstantiationUtil.deserializeObject(bytes, getClass().getClassLoader());
    } catch (ClassNotFoundException error) {
      throw new IOException("this is the state of another kind of source", error);
    }
  }
}
