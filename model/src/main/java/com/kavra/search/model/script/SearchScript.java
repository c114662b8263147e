package com.kavra.search.model.script;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.mapping.DateFormat;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.RawValue;

/**
 * A script that computes a score or a sort value, resolved against its parameters and a mapping.
 * Immutable and thread-safe.
 *
 * <p>The {@link Interpreter} defines its results. A {@link SimdProgram} computes the same numbers
 * for batches of documents, and leaves to the interpreter those for which it cannot.
 */
public final class SearchScript {
  static final int SCORE_SLOT = 1;
  static final int PARAMS_SLOT = 2;
  private static final int DOC_SLOT = 0;

  /**
   * A value of a hit's field is inside an object and an array, which count towards the limit on
   * nesting.
   */
  private static final int FIELD_VALUE_DEPTH = 3;

  private static final long BYTES_PER_INPUT_BYTE = 20;

  private static final List<ScriptVariable> VARIABLES =
      List.of(
          new ScriptVariable("doc", ScriptType.MAP, /* isAssignable= */ false),
          new ScriptVariable("_score", ScriptType.DOUBLE, /* isAssignable= */ false),
          new ScriptVariable("params", ScriptType.MAP, /* isAssignable= */ false));

  private static final ScriptCache<ScriptProgram> PROGRAMS_BY_SOURCE =
      new ScriptCache<>(
          source -> ScriptProgram.compileSource(source, VARIABLES, /* allowsLoops= */ false));

  private final FeatureVersion version;
  private final byte[] encodedParams;

  /** The slots from this one on hold the values of {@link #fields}. */
  private final int firstFieldSlot;

  private final List<FieldMapping> fields = new ArrayList<>();
  private final @Nullable Object params;
  private final boolean mayChangeParams;
  private final boolean readsScore;
  private final boolean readsSource;
  private final int sourceLength;
  private final ScriptNode root;
  private final ScriptNode numberRoot;
  private final SimdProgram vectorProgram;
  private final long memoryBytes;

  /** Compiles {@code request}, or throws a 400. It calls {@code preemptionPoll} between steps. */
  public SearchScript(
      ScriptRequest request, Mapping mapping, FeatureVersion version, Runnable preemptionPoll) {
    this.version = version;
    ScriptProgram program = PROGRAMS_BY_SOURCE.getValue(request.source());
    encodedParams = request.encodedParams();
    firstFieldSlot = program.slotCount();
    sourceLength = request.source().length();
    readsSource = request.source().contains("_source");
    params = decodeParams();
    mayChangeParams = program.root().containsNode(CollectionFunctions::isMutation);
    readsScore = program.root().containsNode(node -> node.isVariable(SCORE_SLOT));
    WorkMeter meter = createMeter();
    root = resolveFields(program.root(), mapping, meter);
    numberRoot =
        meter.hasVersion5Rules()
            ? resolveFields(addDefaultResult(program.root()), mapping, createMeter())
            : root;
    vectorProgram =
        new SimdCompiler(params, firstFieldSlot, fields, meter, preemptionPoll)
            .compileScript(numberRoot);
    memoryBytes =
        BYTES_PER_INPUT_BYTE * (request.source().length() + encodedParams.length)
            + meter.getUsedUnits();
  }

  /** Returns the fields that the script reads. An evaluation takes their values in this order. */
  public List<FieldMapping> getFields() {
    return Collections.unmodifiableList(fields);
  }

  /** Returns roughly the memory of the trees, the parameters and the folded constants. */
  public long estimateMemoryBytes() {
    return memoryBytes;
  }

  public int getSourceLength() {
    return sourceLength;
  }

  public boolean readsScore() {
    return readsScore;
  }

  /** Returns the numeric result for one document, or throws a 400. */
  public double interpretNumber(List<ScriptField> values, int document, float score) {
    Object result = interpretTree(numberRoot, values, document, score);
    if (result instanceof Number number) {
      return number.doubleValue();
    }
    throw new ScriptException(
        "the script must return a number, got [" + ScriptType.fromValue(result) + "]");
  }

  /** Returns the text of the result for one document, or throws a 400. */
  public String interpretString(List<ScriptField> values, int document, float score) {
    Object result = interpretTree(root, values, document, score);
    if (result == null) {
      throw new ScriptException("the script must return a string, got [null]");
    }
    return ScriptValues.formatValue(result, createMeter());
  }

  /**
   * Returns the result for one document as the values of a hit's field, or throws a 400. They are
   * numbers, booleans, strings, nulls, lists and maps.
   *
   * @param source supplies the JSON of {@code params._source}
   */
  public List<?> interpretValues(List<ScriptField> values, int document, Supplier<byte[]> source) {
    Map<String, @Nullable Object> callParams = ScriptValues.asMap(decodeParams());
    long inputBytes = encodedParams.length;
    if (readsSource) {
      byte[] json = source.get();
      inputBytes += json.length;
      callParams.put("_source", ScriptJson.parseObject(json));
    }
    WorkMeter meter = new WorkMeter(inputBytes, version);
    Object result =
        convertToJsonValue(
            interpretTree(root, values, document, 0, callParams, meter), meter, FIELD_VALUE_DEPTH);
    return result instanceof List<?> list ? list : Collections.singletonList(result);
  }

  private static @Nullable Object convertToJsonValue(
      @Nullable Object value, WorkMeter meter, int depth) {
    meter.chargeVisit(depth);
    return switch (value) {
      case null -> null;
      case Map<?, ?> map -> {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        map.forEach(
            (key, member) ->
                members.put(
                    ScriptValues.formatValue(key, meter),
                    convertToJsonValue(member, meter, depth + 1)));
        yield members;
      }
      case Collection<?> elements -> {
        List<@Nullable Object> converted = new ArrayList<>();
        elements.forEach(element -> converted.add(convertToJsonValue(element, meter, depth + 1)));
        yield converted;
      }
      case ZonedDateTime date ->
          DateFormat.forPattern(DateFormat.DEFAULT_PATTERN)
              .formatMillis(date.toInstant().toEpochMilli(), ZoneOffset.UTC);
      case NumberLiteral(String text) -> new RawValue(text);
      case Number _, Boolean _ -> value;
      default -> {
        String text = ScriptValues.formatValue(value, meter);
        meter.chargeUnits(text.length());
        yield text;
      }
    };
  }

  SimdProgram getVectorProgram() {
    return vectorProgram;
  }

  @Nullable Object interpretTree(
      ScriptNode tree, List<ScriptField> values, int document, float score) {
    return interpretTree(
        tree, values, document, score, mayChangeParams ? decodeParams() : params, createMeter());
  }

  private @Nullable Object interpretTree(
      ScriptNode tree,
      List<ScriptField> values,
      int document,
      float score,
      @Nullable Object callParams,
      WorkMeter meter) {
    @Nullable Object[] slots = new @Nullable Object[firstFieldSlot + values.size()];
    slots[SCORE_SLOT] = (double) score;
    slots[PARAMS_SLOT] = callParams;
    for (int i = 0; i < values.size(); i++) {
      ScriptField field = values.get(i);
      slots[firstFieldSlot + i] =
          new DocumentValues(
              fields.get(i).name(), Suppliers.memoize(() -> listValues(field, document)));
    }
    return new Interpreter(slots, meter).executeTree(tree);
  }

  /** A date has the text of a {@link ZonedDateTime}, as in Painless. */
  private List<Object> listValues(ScriptField field, int document) {
    List<Object> values = field.listValues(document);
    return Lists.transform(
        values, value -> value instanceof Instant date ? date.atZone(ZoneOffset.UTC) : value);
  }

  /** As in Painless, a script that ends without a value gives 0. */
  private static ScriptNode addDefaultResult(ScriptNode statement) {
    List<ScriptNode> children = new ArrayList<>(statement.children());
    if (statement.opcode() == Opcode.CONDITIONAL) {
      children.subList(1, children.size()).replaceAll(SearchScript::addDefaultResult);
    } else if (statement.opcode() == Opcode.BLOCK) {
      children.add(
          children.isEmpty() || TreeBuilder.isDeclaration(children.getLast())
              ? ScriptNode.createConstant(0)
              : addDefaultResult(children.removeLast()));
    }
    return statement.withChildren(children);
  }

  private WorkMeter createMeter() {
    return new WorkMeter(encodedParams.length, version);
  }

  private @Nullable Object decodeParams() {
    return new SearchParams(
        ScriptValues.asMap(ValueCodec.readValue(new BinaryReader(encodedParams))));
  }

  /** Replaces each use of {@code doc}, since a leaf loads its fields before the script runs. */
  private ScriptNode resolveFields(ScriptNode node, Mapping mapping, WorkMeter meter) {
    if (node.isVariable(DOC_SLOT)) {
      throw rejectFieldAccess(node);
    }
    if (node.children().isEmpty() || !node.getChild(0).isVariable(DOC_SLOT)) {
      if (node.opcode().isAssignment()
          && node.getChild(0).children().stream().anyMatch(child -> child.isVariable(DOC_SLOT))) {
        throw rejectFieldAccess(node);
      }
      return node.withChildren(
          node.children().stream().map(child -> resolveFields(child, mapping, meter)).toList());
    }
    String name = evaluateFieldName(node, meter);
    FieldMapping field = mapping.findField(name);
    if ("containsKey/1".equals(node.operand())) {
      return ScriptNode.createConstant(field != null);
    }
    if (field == null || !field.isSortable()) {
      // It fails only if it is evaluated, because doc.containsKey may guard it.
      return ScriptNode.createConstant(
          new DocumentValues(
              name,
              () -> {
                throw new ScriptException(
                    "[doc] needs a numeric, date, boolean or keyword field with doc values, but [%s] is %s"
                        .formatted(name, field == null ? "not mapped" : field.type()));
              }));
    }
    if (!fields.contains(field)) {
      fields.add(field);
    }
    return new ScriptNode(
        Opcode.VARIABLE, node.offset(), firstFieldSlot + fields.indexOf(field), List.of());
  }

  private String evaluateFieldName(ScriptNode access, WorkMeter meter) {
    if (access.opcode() == Opcode.FIELD) {
      return access.getStringOperand();
    }
    boolean hasKey =
        access.opcode() == Opcode.ELEMENT
            || "get/1".equals(access.operand())
            || "containsKey/1".equals(access.operand());
    if (!hasKey
        || access
            .getChild(1)
            .containsNode(
                node ->
                    CollectionFunctions.isMutation(node)
                        || (node.opcode() == Opcode.VARIABLE && !node.isVariable(PARAMS_SLOT)))) {
      throw rejectFieldAccess(access);
    }
    @Nullable Object[] slots = new @Nullable Object[VARIABLES.size()];
    slots[PARAMS_SLOT] = params;
    if (new Interpreter(slots, meter).executeTree(access.getChild(1)) instanceof String name) {
      return name;
    }
    throw rejectFieldAccess(access);
  }

  private static KavraException rejectFieldAccess(ScriptNode node) {
    return ErrorType.ILLEGAL_ARGUMENT.createException(
        "failed to compile script at offset %d: [doc] can only be read, by a field name that is a string constant or comes from [params]",
        node.offset());
  }
}
