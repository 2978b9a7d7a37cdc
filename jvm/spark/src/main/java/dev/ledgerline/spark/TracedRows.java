package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.physical.Partitioning;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec;
import org.apache.spark.sql.execution.exchange.Exchange;
import scala.collection.Iterator;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/**
 * The top of a query that reads a lake. It passes the rows on, and tells {@link DriverReads} and
 * {@link Lineage} what is behind them and their RDD. That RDD's parents show neither a broadcast
 * join nor a subquery.
 */
public final class TracedRows extends SparkPlan {
  private static final long serialVersionUID = 1L;

  private final SparkPlan child;

  /** Spark plans a query's last stage on the thread that asks for it, and may run it on another. */
  private final transient Thread asker = Thread.currentThread();

  /** Spark copies a plan by its public constructor. */
  public TracedRows(SparkPlan child) {
    this.child = child;
  }

  /** Spark's last hook into a physical plan, which sees each stage of an adaptive one. */
  static final class Inserter extends ColumnarRule {
    @Override
    public Rule<SparkPlan> postColumnarTransitions() {
      return new Rule<>() {
        @Override
        public SparkPlan apply(SparkPlan plan) {
          if (plan instanceof AdaptiveSparkPlanExec it && !it.isSubquery() && readsLake(it)) {
            AdaptivePlans.add(it);
          }
          boolean isTraced = endsQuery(plan) && (readsLake(plan) || AdaptivePlans.mayEndWith(plan));
          return isTraced ? new TracedRows(plan) : plan;
        }
      };
    }

    private static boolean readsLake(SparkPlan plan) {
      return !Lineage.of(plan).isEmpty();
    }

    private static boolean endsQuery(SparkPlan plan) {
      // The scan of a cache can give either columns or rows, so it needs no step above it.
      return plan.supportsRowBased()
          && !(plan instanceof Exchange
              || plan instanceof AdaptiveSparkPlanExec
              || plan instanceof V2CommandExec
              || plan instanceof DataWritingCommandExec
              || plan instanceof ExecutedCommandExec);
    }
  }

  @Override
  public RDD<InternalRow> doExecute() {
    RDD<InternalRow> rows = child.execute();
    if (rows.getNumPartitions() == 0) {
      // A job with no partition lists no RDD, so its checkpoint could not be traced.
      var context = JavaSparkContext.fromSparkContext(rows.context());
      rows = context.parallelize(List.<InternalRow>of(), 1).rdd().retag(InternalRow.class);
    }
    Lineage.note(rows, AdaptivePlans.whole(this));
    return given(rows);
  }

  private <T> T given(T rows) {
    DriverReads.note(session(), Lineage.of(AdaptivePlans.whole(this)), asker);
    return rows;
  }

  @Override
  public InternalRow[] executeCollect() {
    return given(child.executeCollect());
  }

  @Override
  public InternalRow[] executeTake(int count) {
    return given(child.executeTake(count));
  }

  @Override
  public InternalRow[] executeTail(int count) {
    return given(child.executeTail(count));
  }

  @Override
  public Iterator<InternalRow> executeToIterator() {
    return given(child.executeToIterator());
  }

  @Override
  public Seq<Attribute> output() {
    return child.output();
  }

  @Override
  public Partitioning outputPartitioning() {
    return child.outputPartitioning();
  }

  @Override
  public Seq<SortOrder> outputOrdering() {
    return child.outputOrdering();
  }

  @Override
  public Seq<SparkPlan> children() {
    return asScala(List.of(child)).toList();
  }

  @Override
  public SparkPlan withNewChildrenInternal(IndexedSeq<SparkPlan> children) {
    return new TracedRows(children.head());
  }

  @Override
  public int productArity() {
    return 1;
  }

  @Override
  public Object productElement(int index) {
    return child;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof TracedRows;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TracedRows it && child.equals(it.child);
  }

  @Override
  public int hashCode() {
    return child.hashCode();
  }
}
