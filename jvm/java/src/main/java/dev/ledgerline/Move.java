package dev.ledgerline;

import java.io.Serializable;

/**
 * Moves one of a writer's offsets. Null stands for an offset that the table does not hold.
 *
 * @param from where it must stand now
 * @param to where it will stand
 */
public record Move(Long from, Long to) implements Serializable {}
