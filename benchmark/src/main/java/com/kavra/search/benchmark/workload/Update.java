package com.kavra.search.benchmark.workload;

import org.jspecify.annotations.Nullable;

/** A write to one listing. */
public sealed interface Update {
  /** OpenSearch needs retries when requests race on a hot listing; otherwise it answers 409. */
  int RETRY_ON_CONFLICT = 50;

  long number();

  /** Appends the action line and, unless this is a delete, the source line of a bulk request. */
  void appendBulkLines(StringBuilder body);

  default String getId() {
    return Listing.formatId(number());
  }

  /**
   * Changes the fields whose value is not {@link #UNCHANGED}, and the title unless it is null.
   *
   * @param titleRevision the argument from which {@link ListingGenerator} regenerates the title
   */
  record Partial(
      long number,
      int priceCents,
      int stock,
      int popularity,
      int titleRevision,
      @Nullable Text title)
      implements Update {
    public static final int UNCHANGED = -1;

    @Override
    public void appendBulkLines(StringBuilder body) {
      body.append("{\"update\":{\"_id\":\"").append(getId());
      body.append("\",\"retry_on_conflict\":").append(RETRY_ON_CONFLICT).append("}}\n{\"doc\":");
      appendDocJson(body).append("}\n");
    }

    /** Returns the changed fields as a JSON object: the value of {@code doc}. */
    public String toDocJson() {
      return appendDocJson(new StringBuilder()).toString();
    }

    private StringBuilder appendDocJson(StringBuilder json) {
      json.append('{');
      if (priceCents != UNCHANGED) {
        Listing.appendPrice(json.append("\"price\":"), priceCents).append(',');
      }
      if (stock != UNCHANGED) {
        json.append("\"stock\":").append(stock).append(',');
      }
      if (popularity != UNCHANGED) {
        json.append("\"popularity\":").append(popularity).append(',');
      }
      if (title != null) {
        title.appendTo(json.append("\"title\":\"")).append("\",");
      }
      json.setCharAt(json.length() - 1, '}');
      return json;
    }
  }

  /**
   * Stores a whole listing with the {@code index} action.
   *
   * @param extraMembers empty, or from {@link ExtraFields#formatMembers}
   */
  record Create(Listing listing, String extraMembers) implements Update {
    public Create(Listing listing) {
      this(listing, "");
    }

    @Override
    public long number() {
      return listing.number();
    }

    @Override
    public void appendBulkLines(StringBuilder body) {
      body.append("{\"index\":{\"_id\":\"").append(getId()).append("\"}}\n");
      listing.appendJson(body).insert(body.length() - 1, extraMembers).append('\n');
    }
  }

  /** Deletes a listing. Its id is never used again. */
  record Delete(long number) implements Update {
    @Override
    public void appendBulkLines(StringBuilder body) {
      body.append("{\"delete\":{\"_id\":\"").append(getId()).append("\"}}\n");
    }
  }
}
