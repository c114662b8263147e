package com.kavra.search.simulation.check;

/** A checker has seen its invariant broken. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  InvariantViolation(String invariant, String detail) {
    super(invariant + " violated: " + detail);
  }
}
