package com.kavra.search.acceptance.faults.history;

/**
 * A write as the client sent it.
 *
 * @param id unique and positive; ascending within a bulk request
 * @param expectedVersion for {@code CONDITIONAL_UPDATE}, the version whose {@code _seq_no} was sent
 */
public record Command(long id, int key, Kind kind, long expectedVersion, long expectedSeqNo) {
  /** The API call, and for updates the fields that it changes. */
  public enum Kind {
    INDEX,
    CREATE,
    UPSERT,
    UPDATE_NUMBERS,
    UPDATE_TEXT,
    CONDITIONAL_UPDATE,
    DELETE
  }

  public Command(long id, int key, Kind kind) {
    this(id, key, kind, 0, 0);
  }

  /** Returns the document after this command has succeeded on {@code previous}. */
  public Listing applyTo(Listing previous) {
    return switch (kind) {
      case INDEX, CREATE, UPSERT -> new Listing(id, id, id);
      case UPDATE_NUMBERS, CONDITIONAL_UPDATE -> new Listing(id, previous.textId(), id);
      case UPDATE_TEXT -> new Listing(id, id, previous.numberId());
      case DELETE -> Listing.ABSENT;
    };
  }
}
