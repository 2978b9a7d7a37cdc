package dev.ledgerline;

import dev.ledgerline.bridge.Bridge;
import dev.ledgerline.bridge.BridgeMxBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectName;

/**
 * Loads the native library once for the whole JVM.
 *
 * <p>Flink and Kafka Connect load this class again for each job or plugin. A copy of the library
 * for each would bring its own threads and never be freed. So the library belongs to a class loader
 * of its own, which the others find through JMX.
 */
final class NativeLibrary {
  /** The system property that names a library to use in place of the one in the jar. */
  private static final String PROPERTY = "ledgerline.library";

  private static volatile UnaryOperator<byte[]> entry;

  private NativeLibrary() {}

  static UnaryOperator<byte[]> entry() {
    if (entry == null) {
      try {
        entry = find();
      } catch (IOException | JMException | ReflectiveOperationException error) {
        Throwable cause = error.getCause() == null ? error : error.getCause();
        var failure = new UnsupportedException("the native library cannot be loaded: " + cause);
        failure.initCause(error);
        throw failure;
      }
    }
    return entry;
  }

  @SuppressWarnings("unchecked")
  private static UnaryOperator<byte[]> find()
      throws IOException, JMException, ReflectiveOperationException {
    URL source = source();
    var name =
        new ObjectName("dev.ledgerline:type=Library,build=" + ObjectName.quote(build(source)));
    MBeanServer server = ManagementFactory.getPlatformMBeanServer();
    // No lock of ours is the same object for every class loader.
    synchronized (server) {
      if (!server.isRegistered(name)) {
        server.registerMBean(load(source), name);
      }
      Class<?> bridge = server.getClassLoaderFor(name).loadClass(Bridge.class.getName());
      return (UnaryOperator<byte[]>) bridge.getMethod("loaded").invoke(null);
    }
  }

  private static URL source() throws IOException {
    String given = System.getProperty(PROPERTY);
    if (given != null) {
      return Path.of(given).toRealPath().toUri().toURL();
    }
    String platform = System.getProperty("os.name") + "-" + System.getProperty("os.arch");
    String file = System.mapLibraryName("ledgerline_jni");
    URL inJar = NativeLibrary.class.getResource("native/" + platform + "/" + file);
    if (inJar == null) {
      throw new IOException("this jar has none for " + platform + ": run `make jvm` there");
    }
    return inJar;
  }

  /** What tells one build from another, so that jobs of two releases can run side by side. */
  private static String build(URL source) throws IOException {
    if (source.openConnection() instanceof JarURLConnection connection) {
      connection.setUseCaches(false);
      try (var jar = connection.getJarFile()) {
        var found = jar.getEntry(connection.getEntryName());
        return Long.toHexString(found.getCrc()) + "-" + found.getSize();
      }
    }
    return source.toString();
  }

  private static Object load(URL source) throws IOException, ReflectiveOperationException {
    Path folder = Files.createTempDirectory("ledgerline");
    try {
      for (Class<?> type : List.of(Bridge.class, BridgeMxBean.class)) {
        String file = type.getName().replace('.', '/') + ".class";
        copy(type.getResource("/" + file), folder.resolve(file));
      }
      String given = System.getProperty(PROPERTY);
      Path library = given == null ? copy(source, folder.resolve("library")) : Path.of(given);
      URL[] path = {folder.toUri().toURL()};
      try (var loader =
          new URLClassLoader("ledgerline", path, ClassLoader.getPlatformClassLoader())) {
        return loader
            .loadClass(Bridge.class.getName())
            .getMethod("load", String.class, String.class)
            .invoke(null, library.toAbsolutePath().toString(), source.toString());
      }
    } finally {
      try (Stream<Path> files = Files.walk(folder)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
    }
  }

  private static Path copy(URL from, Path to) throws IOException {
    URLConnection connection = from.openConnection();
    connection.setUseCaches(false);
    Files.createDirectories(to.getParent());
    try (InputStream bytes = connection.getInputStream()) {
      Files.copy(bytes, to);
    }
    return to;
  }
}
