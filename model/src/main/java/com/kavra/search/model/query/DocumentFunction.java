package com.kavra.search.model.query;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.script.ScriptRequest;
import org.jspecify.annotations.Nullable;

/** A score function that is not a function of one numeric field. */
public sealed interface DocumentFunction {
  /** The result of a script, which must not be negative. */
  record ScriptScore(ScriptRequest script) implements DocumentFunction {
    static ScriptScore read(JsonCursor cursor) {
      ScriptRequest script = null;
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        if (!key.equals("script")) {
          throw JsonCursor.rejectField("script_score", key);
        }
        script = ScriptRequest.read(cursor);
      }
      return new ScriptScore(JsonCursor.require(script, "script_score", "script"));
    }
  }

  /**
   * A uniformly distributed number from 0 up to 1.
   *
   * @param seed null stands for the time of the search
   * @param field documents with the same lowest value get the same number; null stands for the id
   */
  record RandomScore(@Nullable String seed, @Nullable String field) implements DocumentFunction {
    static RandomScore read(JsonCursor cursor) {
      String seed = null;
      String field = "_id";
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        switch (key) {
          case "seed" -> seed = cursor.readString();
          case "field" -> field = cursor.readString();
          default -> throw JsonCursor.rejectField("random_score", key);
        }
      }
      // OpenSearch recommends _seq_no as a cheap substitute for the id, but updates change it.
      return new RandomScore(seed, field.equals("_id") || field.equals("_seq_no") ? null : field);
    }
  }
}
