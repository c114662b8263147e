package com.kavra.search.engine.storage.state;

import static com.google.common.collect.ImmutableListMultimap.toImmutableListMultimap;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * The live documents whose values this replica has not all indexed, and the fields concerned. A
 * committed document cannot be refused for a replica's lack of memory, because the others accept
 * it. So it is stored, and the replica answers no search that reads one of these fields and may
 * match it. Immutable. See journal/write-budget.md.
 */
public record OmittedFields(ImmutableListMultimap<Integer, String> idsByFieldOrdinal) {
  static final OmittedFields NONE = new OmittedFields(ImmutableListMultimap.of());

  static OmittedFields createForDocument(String id, Collection<Integer> fieldOrdinals) {
    return new OmittedFields(
        fieldOrdinals.stream().collect(toImmutableListMultimap(ordinal -> ordinal, _ -> id)));
  }

  boolean isEmpty() {
    return idsByFieldOrdinal.isEmpty();
  }

  OmittedFields withAll(OmittedFields other) {
    return new OmittedFields(
        ImmutableListMultimap.<Integer, String>builder()
            .putAll(idsByFieldOrdinal)
            .putAll(other.idsByFieldOrdinal)
            .build());
  }

  OmittedFields withoutDocument(String id) {
    return new OmittedFields(
        ImmutableListMultimap.copyOf(
            Multimaps.filterValues(idsByFieldOrdinal, other -> !other.equals(id))));
  }

  OmittedFields withoutValue(int fieldOrdinal, String id) {
    return new OmittedFields(
        ImmutableListMultimap.copyOf(
            Multimaps.filterEntries(
                idsByFieldOrdinal, entry -> !entry.equals(Map.entry(fieldOrdinal, id)))));
  }

  /** Throws a 503, on which the coordinator asks another replica, if {@code field} lacks values. */
  void checkComplete(FieldMapping field) {
    if (!isEmpty() && idsByFieldOrdinal.containsKey(field.ordinal())) {
      throw ErrorType.UNAVAILABLE.createException(
          "field [%s] cannot be searched, because its value in document [%s] was too large to index; delete that document, or replace it with a smaller one",
          field.name(), idsByFieldOrdinal.get(field.ordinal()).getFirst());
    }
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeVInt(idsByFieldOrdinal.size());
    for (Map.Entry<Integer, String> entry : idsByFieldOrdinal.entries()) {
      output.writeVInt(entry.getKey());
      output.writeString(entry.getValue());
    }
  }

  static OmittedFields readFrom(DataInput input) throws IOException {
    ImmutableListMultimap.Builder<Integer, String> ids = ImmutableListMultimap.builder();
    for (int remaining = input.readVInt(); remaining > 0; remaining--) {
      ids.put(input.readVInt(), input.readString());
    }
    return new OmittedFields(ids.build());
  }
}
