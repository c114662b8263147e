package com.kavra.search.model.document;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.IndexSetting;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A document or patch that is valid under a mapping.
 *
 * @param source the JSON object from its first brace to its last
 * @param values the values of mapped fields in source order, each followed by its multi-fields'
 * @param hasOnlyMappedScalars whether every member is a scalar that appears in {@code values}, or
 *     an object of at least one such member
 * @param dynamicUpdate the fields and objects that must be added to or changed in the mapping, with
 *     {@link Mapping#mergeDynamic}, before the document is parsed again and written; or null
 * @param omittedFieldOrdinals the fields of a stored document that have more values than {@code
 *     values} holds
 * @param hasCopyOfIgnoredValue whether {@code copy_to} added a value that its own field lacks
 */
public record ParsedDocument(
    byte[] source,
    List<FieldValue> values,
    boolean hasOnlyMappedScalars,
    @Nullable Mapping dynamicUpdate,
    Set<Integer> omittedFieldOrdinals,
    int nestedElementCount,
    boolean hasCopyOfIgnoredValue) {
  /** Throws a 400 if the document has more than {@code maxCount} nested objects. */
  public void checkNestedCount(int maxCount) {
    if (nestedElementCount() > maxCount) {
      throw ErrorType.MAPPER_PARSING.createException(
          "The number of nested documents has exceeded the allowed limit of [%d]. This limit can be set by changing the [%s] index level setting.",
          maxCount, IndexSetting.NESTED_OBJECTS_LIMIT.getKey());
    }
  }
}
