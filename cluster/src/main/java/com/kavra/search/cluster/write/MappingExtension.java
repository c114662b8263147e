package com.kavra.search.cluster.write;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexDefinition;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.model.document.UnmappedPaths;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.DynamicMode;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.IndexSetting;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.model.mapping.Mapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The fields that some writes add to a mapping in one change.
 *
 * @param mapping the whole mapping, with those fields
 * @param extendingWrites the writes that are the first to have one of them
 * @param unprobedUpdate the update whose probe the inference waits for, if any
 * @param awaitedUpdate the update or invalid write whose outcome the inference waits for, if any
 */
record MappingExtension(
    Mapping mapping,
    List<PendingWrite> extendingWrites,
    @Nullable PendingWrite unprobedUpdate,
    @Nullable PendingWrite awaitedUpdate) {
  /** The documents of a bulk repeat their field names. */
  private static final Interner<String> PATHS = Interners.newWeakInterner();

  /**
   * Infers the fields of the unvalidated {@code writes} in request order, and records the refusal
   * of those that are invalid under {@code base}. Stops after {@code maxWriteCount} extending
   * writes, before an update that may yet get 404 or 409, and before a write in whose new fields
   * the stored document of an unfinished update may have a value.
   */
  static MappingExtension infer(
      Mapping base, InferenceContext inference, List<PendingWrite> writes, int maxWriteCount) {

    writes.stream()
        .filter(PendingWrite::needsSchemaChange)
        .forEach(write -> scanWrite(base, write, inference));
    Mapping mapping = base;
    List<PendingWrite> extendingWrites = new ArrayList<>();
    Set<@Nullable String> existingIds = new HashSet<>();
    boolean skipsPostponedWrites = false;
    EarlierUpdates earlierUpdates = new EarlierUpdates();
    for (PendingWrite write : writes) {
      // The field of a later write could remove the cause of a refusal that is not final yet.
      skipsPostponedWrites |= write.isPostponed && hasStrictRefusal(write);
      if (skipsPostponedWrites && write.isPostponed) {
        continue;
      }
      Mapping extended;
      try {
        extended = write.needsSchemaChange() ? extendMapping(mapping, write, inference) : mapping;
        checkState(
            !write.needsSchemaChange() || !extended.equals(base),
            "the document has an unmapped field, but none was inferred");
      } catch (RuntimeException e) {
        // An error that depends on fields which are not yet final is left to the next change.
        if (extendingWrites.isEmpty()) {
          PendingWrite script = earlierUpdates.findUnansweredScript();
          if (script != null) {
            return new MappingExtension(mapping, extendingWrites, null, script);
          }
          write.setRefusal(KavraException.from(e));
        } else if (isInvalid(base, write, inference)) {
          // The field of a later write could remove the error's cause.
          return new MappingExtension(mapping, extendingWrites, null, write);
        }
        continue;
      }
      if (write.probeFailure != null && write.refusal == null && !write.awaitsEarlierField) {
        write.setFailure(write.probeFailure);
        continue;
      }
      String id = write.request.id();
      boolean isUnconditional = write.request.condition().equals(WriteCondition.NONE);
      boolean mayFail = write.isUnprobedUpdate() && (!isUnconditional || !existingIds.contains(id));
      if (!extended.equals(mapping)) {
        if (mayFail && write.isPostponed) {
          // A later chunk probes it, and infers the fields of the writes that wait behind it.
          skipsPostponedWrites = true;
          continue;
        }
        PendingWrite affectedUpdate =
            write.requiredMapping == null
                ? earlierUpdates.findAffectedUpdate(mapping, extended)
                : earlierUpdates.findUpdateWithUnknownFields(write);
        if (affectedUpdate != null) {
          return new MappingExtension(mapping, extendingWrites, null, affectedUpdate);
        }
        if (mayFail) {
          return new MappingExtension(mapping, extendingWrites, write, null);
        }
        if (extendingWrites.size() == maxWriteCount) {
          break;
        }
        extendingWrites.add(write);
        mapping = extended;
      }
      // Waiting for a postponed update would deadlock, since it starts when this chunk has ended.
      if (write.isUnfinishedUpdate() && !(write.isPostponed && extendingWrites.isEmpty())) {
        earlierUpdates.addUpdate(write);
      }
      if (write.request.action() instanceof WriteAction.Delete) {
        existingIds.remove(id);
      } else if (write.isProbed) {
        existingIds.add(id);
      }
    }
    return new MappingExtension(mapping, extendingWrites, null, null);
  }

  private static boolean isInvalid(
      Mapping mapping, PendingWrite write, InferenceContext inference) {
    try {
      extendMapping(mapping, write, inference);
      return false;
    } catch (RuntimeException _) {
      return true;
    }
  }

  /**
   * Returns the first of {@code writes} that a field of a later write may refuse, for a value that
   * no template maps or an integer that a widened field cannot hold.
   */
  @Nullable PendingWrite findInvalidatedWrite(IndexSchema schema, List<PendingWrite> writes) {
    Mapping base = schema.mapping();
    if (extendingWrites.isEmpty()
        || (!requiresTemplates(mapping)
            && LongWidening.listWidenedOrdinals(mapping)
                .equals(LongWidening.listWidenedOrdinals(base)))) {
      return null;
    }
    // The first field cannot wait for a postponed write, which starts when this chunk has ended.
    Set<PendingWrite> leadingWrites =
        Set.copyOf(writes.subList(0, writes.indexOf(extendingWrites.getFirst())));
    return writes.stream()
        .limit(writes.indexOf(extendingWrites.getLast()))
        .filter(
            write ->
                write.outcome == null
                    && write.refusal == null
                    && !(write.isPostponed && leadingWrites.contains(write))
                    && refusesWrite(write, schema.featureVersion()))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a write can add a field in which another has an ignored or refused value. */
  static boolean requiresTemplates(Mapping mapping) {
    return mapping.getObjects().stream()
        .anyMatch(
            object ->
                object.dynamic() == DynamicMode.FALSE_ALLOW_TEMPLATES
                    || object.dynamic() == DynamicMode.STRICT_ALLOW_TEMPLATES);
  }

  /**
   * Sets {@link PendingWrite#awaitsEarlierField}, and withdraws the refusals for a field that an
   * earlier write adds, or that an earlier script may add. Assumes that each of {@code writes}
   * succeeds.
   */
  static void markDependentWrites(IndexMetadata index, List<PendingWrite> writes) {
    Mapping base = index.schema().mapping();
    InferenceContext inference = createInference(index);
    Mapping extended = base;
    boolean isExtended = false;
    boolean followsPostponedWrite = false;
    boolean followsScript = false;
    for (PendingWrite write : writes) {
      // A postponed write starts only when this chunk has ended, and the next marks what follows
      // it.
      if (followsPostponedWrite) {
        write.awaitsEarlierField = false;
        continue;
      }
      write.awaitsEarlierField =
          write.validated != null
              && ((followsScript && parsesDocument(write))
                  || (isExtended
                      && (write.isUnfinishedUpdate()
                          || dependsOnFields(
                              write, base, extended, index.schema().featureVersion()))));
      if ((followsScript && hasStrictRefusal(write))
          || (isExtended && hasOutdatedRefusal(write, extended, inference))) {
        write.refusal = null;
      }
      if (!followsScript && write.validated != null && EarlierUpdates.mayAddFields(write, base)) {
        followsScript = true;
        followsPostponedWrite = write.isPostponed;
      }
      if (write.needsSchemaChange() && write.probeFailure == null) {
        followsPostponedWrite |= write.isPostponed;
        try {
          extended = extendMapping(extended, write, inference);
          isExtended = true;
        } catch (RuntimeException _) {
          // infer reports the error.
        }
      }
    }
  }

  private static boolean parsesDocument(PendingWrite write) {
    return !(write.request.action() instanceof WriteAction.Delete)
        && !write.getValidated().isColumnUpdate();
  }

  /**
   * Returns by id the values that {@code writes} may store unmapped, although a template can map
   * their paths.
   */
  static Map<@Nullable String, Set<String>> collectIgnoredPaths(
      IndexMetadata index, List<PendingWrite> writes) {
    Mapping base = index.schema().mapping();
    Map<@Nullable String, Set<String>> pathsById = new HashMap<>();
    if (!requiresTemplates(base)) {
      return pathsById;
    }
    InferenceContext inference = createInference(index);
    // In reverse, because only a write before an update of its id matters.
    for (PendingWrite write : writes.reversed()) {
      Set<String> paths = pathsById.get(write.request.id());
      if (paths != null) {
        try {
          Mapping extended = extendMapping(base, write, inference);
          listDocuments(write.request)
              .forEach(json -> paths.addAll(UnmappedPaths.collectPaths(extended, json)));
        } catch (RuntimeException _) {
          // infer reports the error.
        }
      } else if (write.isUnfinishedUpdate()) {
        pathsById.put(write.request.id(), new HashSet<>());
      }
    }
    return pathsById;
  }

  static InferenceContext createInference(IndexMetadata index) {
    return new InferenceContext(
        index.settings().getIntValue(IndexSetting.TOTAL_FIELDS_LIMIT),
        index.schema().featureVersion());
  }

  static boolean hasStrictRefusal(PendingWrite write) {
    return write.refusal != null && write.refusal.getType() == ErrorType.STRICT_DYNAMIC_MAPPING;
  }

  private static boolean hasOutdatedRefusal(
      PendingWrite write, Mapping extended, InferenceContext inference) {
    if (!hasStrictRefusal(write)) {
      return false;
    }
    try {
      extendMapping(extended, write, inference);
      return true;
    } catch (RuntimeException e) {
      return KavraException.from(e).getType() != ErrorType.STRICT_DYNAMIC_MAPPING;
    }
  }

  private static boolean dependsOnFields(
      PendingWrite write, Mapping base, Mapping extended, FeatureVersion version) {
    try {
      for (byte[] json : listDocuments(write.request)) {
        int valueCount = DocumentParser.parseLogged(base, json, version).values().size();
        ParsedDocument parsed = DocumentParser.parseLogged(extended, json, version);
        if (parsed.dynamicUpdate() != null || parsed.values().size() != valueCount) {
          return true;
        }
      }
      return false;
    } catch (KavraException _) {
      return true;
    }
  }

  private boolean refusesWrite(PendingWrite write, FeatureVersion version) {
    try {
      // A widening may be refused.
      return listDocuments(write.request).stream()
          .map(json -> DocumentParser.parseLogged(mapping, json, version).dynamicUpdate())
          .anyMatch(
              update -> update != null && !LongWidening.listWidenedOrdinals(update).isEmpty());
    } catch (KavraException _) {
      return true;
    }
  }

  /**
   * Records the refusal of {@code write} if an index with {@code definition} and its parsed {@code
   * mapping} would refuse it.
   */
  static void validateForNewIndex(
      PendingWrite write, IndexDefinition definition, Mapping mapping, FeatureVersion version) {
    InferenceContext inference =
        new InferenceContext(
            definition.settings().getIntValue(IndexSetting.TOTAL_FIELDS_LIMIT), version);
    scanWrite(mapping, write, inference);
    try {
      extendMapping(mapping, write, inference);
    } catch (RuntimeException e) {
      write.setRefusal(KavraException.from(e));
    }
  }

  /**
   * Parses {@code write} once for each mapping, although every round of every group scans the whole
   * chunk.
   */
  static void scanWrite(Mapping mapping, PendingWrite write, InferenceContext inference) {
    if (write.fractionScan != null && write.fractionScan.isFor(mapping)) {
      inference.addFractions(write.fractionScan.paths());
      return;
    }
    List<String> paths = new ArrayList<>();
    try {
      listDocuments(write.request)
          .forEach(json -> paths.addAll(inference.scanDocument(mapping, json)));
    } catch (RuntimeException _) {
      // extendMapping reports the error.
    }
    // The field limit of the context thus bounds the retained paths too.
    if (paths.stream().allMatch(inference::hasFractions)) {
      write.fractionScan =
          new PendingWrite.FractionScan(mapping, paths.stream().map(PATHS::intern).toList());
    }
  }

  private static Mapping extendMapping(
      Mapping mapping, PendingWrite write, InferenceContext inference) {
    if (write.requiredMapping != null) {
      if (write.requiredMapping.inferenceError() != null) {
        throw write.requiredMapping.inferenceError();
      }
      return inference.mergeStoredFields(mapping, write.requiredMapping.additions());
    }
    Mapping extended = mapping;
    for (byte[] json : listDocuments(write.request)) {
      extended = inference.extendMapping(extended, json);
    }
    return extended;
  }

  private static List<byte[]> listDocuments(WriteRequest request) {
    return switch (request.action()) {
      case WriteAction.Index index -> List.of(index.source());
      case WriteAction.Create create -> List.of(create.source());
      case WriteAction.Update update ->
          update.upsert() == null
              ? List.of(update.patch())
              : List.of(update.upsert(), update.patch());
      // The shard reports the fields of a script's result.
      case WriteAction.ScriptedUpdate update ->
          update.upsert() == null || update.isScriptedUpsert()
              ? List.of()
              : List.of(update.upsert());
      case WriteAction.Delete _ -> List.of();
    };
  }
}
