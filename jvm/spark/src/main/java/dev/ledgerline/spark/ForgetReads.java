package dev.ledgerline.spark;

import java.util.Collections;
import java.util.Iterator;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.catalog.procedures.BoundProcedure;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;
import org.apache.spark.sql.connector.catalog.procedures.UnboundProcedure;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.types.StructType;

/** A program's word that its later writes use none of its {@link DriverReads} of a lake. */
record ForgetReads(Address lake) implements UnboundProcedure, BoundProcedure {
  static final String NAME = "forget_reads";

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public String description() {
    return "Stops checking this session's writes against what has reached its driver so far";
  }

  @Override
  public BoundProcedure bind(StructType arguments) {
    return this;
  }

  @Override
  public ProcedureParameter[] parameters() {
    return new ProcedureParameter[0];
  }

  @Override
  public boolean isDeterministic() {
    return false;
  }

  @Override
  public Iterator<Scan> call(InternalRow arguments) {
    DriverReads.current().forget(lake);
    return Collections.emptyIterator();
  }
}
