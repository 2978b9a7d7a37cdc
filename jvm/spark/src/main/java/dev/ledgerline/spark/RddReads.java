package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.lang.ref.Cleaner;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkContext$;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.RDDOperationScope;
import org.apache.spark.scheduler.LiveListenerBus;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.SparkListenerUnpersistRDD;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.storage.RDDInfo;

/**
 * The reads behind the RDDs of one Spark context, where their parents do not show them.
 *
 * <p>An RDD forgets its parents once it is checkpointed, and Spark calls no extension before that.
 * But the job that computes it lists them in the event of its start. So this listens to every job,
 * and keeps the reads of each RDD that may be checkpointed.
 */
final class RddReads extends SparkListener {
  private static final String QUEUE = "ledgerline";
  private static final Cleaner CLEANER = Cleaner.create();
  private static final Map<SparkContext, RddReads> LISTENERS =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** By the id of each RDD that was noted, for as long as that RDD lives. */
  private final Map<Integer, List<Read>> noted = new ConcurrentHashMap<>();

  /** By the id of each persisted RDD, as a local checkpoint is, until it is unpersisted. */
  private final Map<Integer, List<Read>> persisted = new ConcurrentHashMap<>();

  /** By the id of each RDD that was checkpointed in files. */
  private final Map<Integer, List<Read>> saved = new ConcurrentHashMap<>();

  /** Work that the listener does once it has had all earlier events. */
  private static final class InTurn implements SparkListenerEvent {
    private final Runnable work;

    InTurn(Runnable work) {
      this.work = work;
    }

    @Override
    public boolean logEvent() {
      return false;
    }
  }

  private RddReads(SparkContext context) {
    // A queue that is full drops events, so this one has no limit.
    String capacity = "spark.scheduler.listenerbus.eventqueue." + QUEUE + ".capacity";
    context.conf().set(capacity, String.valueOf(Integer.MAX_VALUE));
    context.listenerBus().addToQueue(this, QUEUE);
  }

  static void note(RDD<?> rows, List<Read> reads) {
    RddReads listener = LISTENERS.computeIfAbsent(rows.context(), RddReads::new);
    int id = rows.id();
    if (listener.noted.putIfAbsent(id, reads) == null) {
      LiveListenerBus bus = rows.context().listenerBus();
      CLEANER.register(rows, () -> bus.post(new InTurn(() -> listener.forget(id))));
    }
  }

  static List<Read> of(RDD<?> rows) {
    RddReads listener = LISTENERS.get(rows.context());
    if (listener == null) {
      return List.of();
    } else if (rows.isCheckpointed() && !listener.noted.containsKey(rows.id())) {
      catchUp(rows.context());
      note(rows, listener.known(rows.id()));
    }
    return listener.noted.getOrDefault(rows.id(), List.of());
  }

  private static void catchUp(SparkContext context) {
    var done = new CountDownLatch(1);
    context.listenerBus().post(new InTurn(done::countDown));
    try {
      while (!done.await(1, TimeUnit.SECONDS)) {
        context.assertNotStopped();
      }
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while tracing a checkpoint", error);
    }
  }

  private List<Read> known(int id) {
    return noted.getOrDefault(id, saved.getOrDefault(id, persisted.getOrDefault(id, List.of())));
  }

  private void forget(int id) {
    List.of(noted, persisted, saved).forEach(it -> it.remove(id));
  }

  @Override
  public void onJobStart(SparkListenerJobStart job) {
    List<StageInfo> stages = asJava(job.stageInfos());
    var all = stages.stream().flatMap(it -> asJava(it.rddInfos()).stream());
    var behind = new HashMap<Object, List<Read>>();
    // An RDD is younger than its parents, save for a checkpoint's own, which has read nothing.
    for (RDDInfo rows : all.sorted().toList()) {
      Set<Read> reads = Collections.newSetFromMap(new IdentityHashMap<>());
      reads.addAll(known(rows.id()));
      asJava(rows.parentIds()).forEach(it -> reads.addAll(behind.getOrDefault(it, List.of())));
      if (!reads.isEmpty()) {
        behind.put(rows.id(), List.copyOf(reads));
        if (rows.storageLevel().isValid()) {
          persisted.put(rows.id(), behind.get(rows.id()));
        }
      }
    }
    if (savesCheckpoint(job)) {
      stages.stream()
          .max(Comparator.comparingInt(StageInfo::stageId))
          .map(last -> last.rddInfos().head().id())
          .ifPresent(id -> saved.computeIfAbsent(id, behind::get));
    }
  }

  private static boolean savesCheckpoint(SparkListenerJobStart job) {
    String scope =
        job.properties() == null
            ? null
            : job.properties().getProperty(SparkContext$.MODULE$.RDD_SCOPE_KEY());
    return scope != null && RDDOperationScope.fromJson(scope).name().equals("checkpoint");
  }

  @Override
  public void onUnpersistRDD(SparkListenerUnpersistRDD event) {
    persisted.remove(event.rddId());
  }

  @Override
  public void onOtherEvent(SparkListenerEvent event) {
    if (event instanceof InTurn turn) {
      turn.work.run();
    }
  }
}
