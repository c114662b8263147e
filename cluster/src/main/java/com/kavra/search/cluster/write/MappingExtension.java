package com.kavra.search.cluster.write;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.DynamicMode;
import com.kavra.search.model.mapping.IndexSetting;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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
   * writes, or before an update that may yet get 404 or 409.
   *
   * @param ordersAfterUpdates whether to stop also before a write that follows an unfinished
   *     update, whose stored document may have a value in the write's new fields. If false, a
   *     document is assumed to exist after an unconditional write.
   */
  static MappingExtension infer(
      Mapping base,
      InferenceContext inference,
      List<PendingWrite> writes,
      int maxWriteCount,
      boolean ordersAfterUpdates) {

    writes.stream()
        .filter(PendingWrite::needsSchemaChange)
        .forEach(write -> scanWrite(base, write, inference));
    Mapping mapping = base;
    List<PendingWrite> extendingWrites = new ArrayList<>();
    Set<@Nullable String> existingIds = new HashSet<>();
    boolean skipsPostponedWrites = false;
    PendingWrite firstUpdate = null;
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
          write.setRefusal(KavraException.from(e));
        } else if (ordersAfterUpdates && isInvalid(base, write, inference)) {
          // The field of a later write could remove the error's cause.
          return new MappingExtension(mapping, extendingWrites, null, write);
        }
        continue;
      }
      String id = write.request.id();
      boolean isUnconditional = write.request.condition().equals(WriteCondition.NONE);
      boolean mayFail =
          write.isUnprobedUpdate()
              && (ordersAfterUpdates || !isUnconditional || !existingIds.contains(id));
      if (!extended.equals(mapping)) {
        if (mayFail && write.isPostponed) {
          // A later chunk probes it, and infers the fields of the writes that wait behind it.
          skipsPostponedWrites = true;
          continue;
        }
        if (firstUpdate != null && write.requiredMapping == null) {
          return new MappingExtension(mapping, extendingWrites, null, firstUpdate);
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
      if (ordersAfterUpdates
          && firstUpdate == null
          && write.isUnfinishedUpdate()
          && !(write.isPostponed && extendingWrites.isEmpty())) {
        firstUpdate = write;
      }
      if (write.request.action() instanceof WriteAction.Delete) {
        existingIds.remove(id);
      } else if (!mayFail && isUnconditional) {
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
   * Returns the first of {@code writes} with a value that no template maps, and that a field of a
   * later write may refuse.
   */
  @Nullable PendingWrite findInvalidatedWrite(List<PendingWrite> writes) {
    if (extendingWrites.isEmpty() || !requiresTemplates(mapping)) {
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
                    && refusesWrite(write))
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
   * earlier write adds. Assumes that each of {@code writes} succeeds.
   */
  static void markDependentWrites(IndexMetadata index, List<PendingWrite> writes) {
    Mapping base = index.schema().mapping();
    InferenceContext inference =
        new InferenceContext(index.settings().getIntValue(IndexSetting.TOTAL_FIELDS_LIMIT));
    Mapping extended = base;
    boolean isExtended = false;
    boolean followsPostponedWrite = false;
    for (PendingWrite write : writes) {
      // A postponed write starts only when this chunk has ended, and the next marks what follows
      // it.
      if (followsPostponedWrite) {
        write.awaitsEarlierField = false;
        continue;
      }
      write.awaitsEarlierField =
          isExtended && write.validated != null && dependsOnFields(write, base, extended);
      if (isExtended && hasOutdatedRefusal(write, extended, inference)) {
        write.refusal = null;
      }
      if (write.needsSchemaChange()) {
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

  private static boolean dependsOnFields(PendingWrite write, Mapping base, Mapping extended) {
    try {
      for (byte[] json : listDocuments(write.request)) {
        int valueCount = DocumentParser.parse(base, json).values().size();
        ParsedDocument parsed = DocumentParser.parse(extended, json);
        if (parsed.dynamicUpdate() != null || parsed.values().size() != valueCount) {
          return true;
        }
      }
      return false;
    } catch (KavraException _) {
      return true;
    }
  }

  private boolean refusesWrite(PendingWrite write) {
    try {
      listDocuments(write.request).forEach(json -> DocumentParser.parse(mapping, json));
      return false;
    } catch (KavraException _) {
      return true;
    }
  }

  /**
   * Records the refusal of {@code write} if an index with the default definition would refuse it.
   */
  static void validateForNewIndex(PendingWrite write) {
    InferenceContext inference =
        new InferenceContext(IndexSettings.DEFAULTS.getIntValue(IndexSetting.TOTAL_FIELDS_LIMIT));
    scanWrite(Mapping.EMPTY, write, inference);
    try {
      extendMapping(Mapping.EMPTY, write, inference);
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
      return mapping.mergeDynamic(write.requiredMapping.additions(), inference.getFieldLimit());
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
      case WriteAction.Delete _ -> List.of();
    };
  }
}
