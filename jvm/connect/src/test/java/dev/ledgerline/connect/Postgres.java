package dev.ledgerline.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** Debian's PostgreSQL as a process on loopback, with logical replication. */
final class Postgres implements AutoCloseable {
  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");

  final int port = Broker.freePort();
  private final Path programs;
  private final Path data;
  private final Process server;

  /** Without the package, the test is skipped, or fails in CI. */
  Postgres(Path folder) throws Exception {
    Optional<Path> found = findPrograms();
    Assumptions.assumeTrue(
        found.isPresent() || System.getenv("CI") != null, "run `make packages` for PostgreSQL");
    programs = found.orElseThrow();
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    data = folder.resolve("data");
    run("initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--locale=C", "-N");
    server =
        program(
                "postgres",
                "--port=" + port,
                "--listen_addresses=127.0.0.1",
                "--unix_socket_directories=",
                "--wal_level=logical",
                "--max_replication_slots=32",
                "--max_wal_senders=32",
                "--fsync=off")
            .redirectOutput(folder.resolve("log").toFile())
            .start();
    Fixtures.await("PostgreSQL", this::isUp);
  }

  private static Optional<Path> findPrograms() throws IOException {
    try (Stream<Path> versions = Files.exists(VERSIONS) ? Files.list(VERSIONS) : Stream.empty()) {
      return versions
          .map(it -> it.resolve("bin"))
          .filter(it -> Files.exists(it.resolve("postgres")))
          .findAny();
    }
  }

  private ProcessBuilder program(String name, String... arguments) {
    var command = new ArrayList<String>();
    if (System.getProperty("user.name").equals("root")) {
      // PostgreSQL refuses to run as root.
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    command.addAll(List.of(programs.resolve(name).toString(), "-D", data.toString()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .directory(data.getParent().toFile())
        .redirectErrorStream(true);
  }

  private void run(String name, String... arguments) throws IOException {
    Process process = program(name, arguments).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(printed).isZero();
  }

  private boolean isUp() throws IOException {
    assertThat(server.isAlive()).as(Files.readString(data.resolveSibling("log"))).isTrue();
    try (Connection connection = connect()) {
      return true;
    } catch (SQLException starting) {
      return false;
    }
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres", "postgres", "");
  }

  @Override
  public void close() throws IOException {
    run("pg_ctl", "stop", "--mode=immediate");
    server.onExit().join();
  }
}
