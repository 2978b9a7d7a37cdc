package dev.ledgerline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A lake in our store and its two relays, as processes of the {@code ledgerline} command. */
public final class Servers implements AutoCloseable {
  public static final String LAKE = "s3://corvid/lake";

  /** How to reach the lake. */
  public final Map<String, String> options = new HashMap<>();

  private final Path folder;
  private final Map<String, String> variables = new HashMap<>();
  private final List<Process> relays = new ArrayList<>();

  /** Where a commit has got to when its relay dies. */
  public enum Moment {
    /** The relay has done nothing with it. */
    BEFORE,
    /** Its put is on its way, and lands after the death. */
    DURING,
    /** A reader has just seen it, and the relay may have had no reply from the store. */
    AFTER
  }

  public Servers(Path folder) throws Exception {
    this.folder = folder;
    String printed = store("up --store-only --nodes 1 --profile s3");
    for (Matcher it = Pattern.compile("export (AWS_\\w+)=(.*)").matcher(printed); it.find(); ) {
      variables.put(it.group(1), it.group(2));
      options.put("storage." + it.group(1).toLowerCase(Locale.ROOT), it.group(2));
    }
    Lake.open(LAKE, via("direct").with("create", "true")).close();
    startRelays();
  }

  public LakeOptions via(String way) {
    return LakeOptions.of(options).with("via", way);
  }

  private String store(String words) throws IOException {
    var arguments = new ArrayList<>(List.of(("cluster " + words).split(" ")));
    arguments.add("--dir=" + folder);
    return command(arguments.toArray(String[]::new));
  }

  private void startRelays() throws IOException {
    while (relays.size() < 2) {
      ProcessBuilder relay = builder("relay", "--lake", LAKE);
      relay.environment().putAll(variables);
      relays.add(relay.redirectOutput(ProcessBuilder.Redirect.DISCARD).start());
    }
  }

  /**
   * Kills both relays, and starts others.
   *
   * @param busy a table that takes several commits a second through them, opened without them
   */
  public void killRelays(Moment moment, Table busy) throws Exception {
    if (moment == Moment.BEFORE) {
      for (Process relay : relays) {
        Fixtures.signal("STOP", relay);
      }
      Thread.sleep(700);
    } else if (moment == Moment.DURING) {
      store("set --only-keys /log/ --late-puts 1 --late-put-ms 1500");
      Thread.sleep(1000);
    } else {
      // If all were lost, no transaction would get to its second round.
      store("set --only-keys /log/ --lost-replies 0.5");
      long version = busy.version();
      Fixtures.await("a commit", () -> busy.version() > version);
    }
    killAll();
    store("set --heal");
    startRelays();
  }

  private void killAll() {
    relays.forEach(Process::destroyForcibly);
    relays.forEach(it -> it.onExit().join());
    relays.clear();
  }

  @Override
  public void close() throws IOException {
    killAll();
    store("down");
  }

  private static ProcessBuilder builder(String... arguments) {
    var command = new ArrayList<>(List.of(arguments));
    command.add(
        0,
        Path.of(System.getProperty("ledgerline.library")).resolveSibling("ledgerline").toString());
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(it -> it.matches("(AWS|LEDGERLINE)_.*"));
    return builder;
  }

  /** Runs it, and gives what it printed. */
  public static String command(String... arguments) throws IOException {
    Process process = builder(arguments).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(printed).isZero();
    return printed;
  }
}
