package com.kavra.search.acceptance.faults.history;

/**
 * A command and the answer to it.
 *
 * @param version the {@code _version} that the write received, or 0 if the answer had none
 */
public record Write(Command command, Exchange exchange, Outcome outcome, long version) {
  /** The classes of answers. */
  public enum Outcome {
    CREATED,
    UPDATED,
    DELETED,
    /** 404. A delete still receives a version, as in OpenSearch. */
    NOT_FOUND,
    /** 409. */
    CONFLICT,
    /** 429, 503, or no connection. */
    REFUSED,
    /** {@code write_outcome_unknown}, or no response. */
    UNKNOWN
  }

  public boolean hasVersion() {
    return version > 0;
  }
}
