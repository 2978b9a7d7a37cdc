package dev.ledgerline.connect;

import dev.ledgerline.Fixtures;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.connect.cli.ConnectStandalone;
import org.apache.kafka.metadata.storage.Formatter;

/** A real Kafka broker in this process, on loopback. */
final class Broker implements AutoCloseable {
  private static final List<Socket> HOLDERS = new CopyOnWriteArrayList<>();

  final String address = "127.0.0.1:" + freePort();
  private final KafkaRaftServer server;

  Broker(Path folder) throws Exception {
    String controller = "127.0.0.1:" + freePort();
    var settings = new Properties();
    settings.putAll(
        Map.of(
            "process.roles", "broker,controller",
            "node.id", "1",
            "listeners", "PLAINTEXT://" + address + ",CONTROLLER://" + controller,
            "controller.listener.names", "CONTROLLER",
            "controller.quorum.voters", "1@" + controller,
            "log.dirs", folder.toString(),
            "offsets.topic.replication.factor", "1",
            "offsets.topic.num.partitions", "1",
            "group.initial.rebalance.delay.ms", "0",
            "group.min.session.timeout.ms", "1000"));
    List.of("replication.factor", "min.isr", "num.partitions")
        .forEach(it -> settings.put("transaction.state.log." + it, "1"));
    new Formatter()
        .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
        .setNodeId(1)
        .setClusterId(Uuid.randomUuid().toString())
        .setControllerListenerName("CONTROLLER")
        .addDirectory(folder.toString())
        .setMetadataLogDirectory(folder.toString())
        .run();
    server = new KafkaRaftServer(KafkaConfig.fromProps(settings), Time.SYSTEM);
    server.startup();
  }

  /** Starts a standalone worker as a process, with its settings in the file {@code name}. */
  Process startWorker(Path name, int port, Path... connectors) throws IOException {
    String sessions = "consumer.session.timeout.ms=3000\nconsumer.heartbeat.interval.ms=300";
    return startWorker(name, port, sessions, connectors);
  }

  Process startWorker(Path name, int port, String settings, Path... connectors) throws IOException {
    Files.writeString(
        name,
        """
        bootstrap.servers=%s
        listeners=http://127.0.0.1:%d
        offset.storage.file.filename=%s.offsets
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.storage.StringConverter
        plugin.discovery=service_load
        %s
        """
            .formatted(address, port, name, settings));
    ProcessBuilder worker = Fixtures.java(ConnectStandalone.class.getName(), name.toString());
    Stream.of(connectors).forEach(it -> worker.command().add(it.toString()));
    return worker.redirectOutput(new File(name + ".log")).start();
  }

  /**
   * A worker takes many seconds to listen, and a port that is let go meanwhile can go to any other
   * program. A socket that is bound and never listens holds it, and lets a server in.
   */
  static int freePort() {
    try {
      var holder = new Socket();
      HOLDERS.add(holder);
      holder.setReuseAddress(true);
      holder.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      return holder.getLocalPort();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public void close() {
    server.shutdown();
    server.awaitShutdown();
  }
}
