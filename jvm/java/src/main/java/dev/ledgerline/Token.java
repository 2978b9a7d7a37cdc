package dev.ledgerline;

import java.io.Serializable;

/**
 * A named writer's claim that a write is its batch number {@code sequence}.
 *
 * @param name the writer
 * @param epoch which instance of it, as {@link Table#claimWriter} gave; 0 if it was never claimed
 * @param sequence a batch is saved only if this is higher than that of every saved one
 */
public record Token(String name, long epoch, long sequence) implements Serializable {}
