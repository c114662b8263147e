package com.kavra.search.model.script;

import static com.kavra.search.model.script.SimdAssembler.ALL_LANES;
import static com.kavra.search.model.script.SimdAssembler.NO_LANES;
import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import com.kavra.search.model.script.SimdValue.Column;
import com.kavra.search.model.script.SimdValue.Constant;
import com.kavra.search.model.script.SimdValue.Lanes;
import com.kavra.search.model.script.SimdValue.TermFunction;
import com.kavra.search.model.script.SimdValue.Variant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Emits the conversions and operators of {@link Arithmetic} for each combination of operand types.
 */
@SuppressWarnings("EnumOrdinal") // A register holds types by ordinal.
record SimdArithmetic(SimdAssembler assembler) {
  private static final SimdKernel LONG_TO_INT = SimdKernel.fromOperator((value, _) -> (int) value);
  private static final SimdKernel LONG_TO_FLOAT =
      SimdKernel.fromOperator((value, _) -> doubleToRawLongBits((float) value));
  private static final SimdKernel DOUBLE_TO_INT =
      SimdKernel.fromOperator((bits, _) -> (int) longBitsToDouble(bits));
  private static final SimdKernel DOUBLE_TO_LONG =
      SimdKernel.fromOperator((bits, _) -> (long) longBitsToDouble(bits));
  private static final SimdKernel DOUBLE_TO_FLOAT =
      SimdKernel.fromDoubleOperator((value, _) -> (float) value);

  /** Returns the content of a lane that holds {@code value}, or 0 if it is not primitive. */
  static long encodeValue(@Nullable Object value) {
    return switch (value) {
      case Double number -> doubleToRawLongBits(number);
      case Float number -> doubleToRawLongBits(number);
      case Number number -> number.longValue();
      case Boolean flag -> flag ? -1 : 0;
      case null, default -> 0;
    };
  }

  /**
   * Returns the variants of {@code value} that have an accepted type, and defers the other lanes.
   */
  List<Variant> requireTypes(SimdValue value, Predicate<ScriptType> isAccepted) {
    List<Variant> variants = listVariants(value);
    List<Variant> accepted =
        variants.stream().filter(variant -> isAccepted.test(variant.type())).toList();
    if (!(value instanceof Lanes) || accepted.size() < variants.size()) {
      assembler.deferLanes(
          accepted.stream().mapToInt(Variant::mask).reduce(ALL_LANES, assembler::emitAndNot));
    }
    return accepted;
  }

  /** Returns the register of {@code value} as a {@code type}, which is primitive. */
  int convertValue(SimdValue value, ScriptType type, boolean mayNarrow) {
    List<Variant> converted = new ArrayList<>();
    for (Variant variant : requireTypes(value, other -> type.isConvertibleFrom(other, mayNarrow))) {
      converted.add(new Variant(type, variant.mask(), convertVariant(variant, type)));
    }
    return converted.isEmpty()
        ? NO_LANES
        : mergeVariants(converted).variants().getFirst().register();
  }

  int convertToDouble(SimdValue value) {
    return convertValue(value, ScriptType.DOUBLE, /* mayNarrow= */ false);
  }

  /** Combines variants with disjoint masks. */
  Lanes mergeVariants(List<Variant> variants) {
    Map<ScriptType, Variant> variantsByType = new EnumMap<>(ScriptType.class);
    for (Variant variant : variants) {
      variantsByType.merge(
          variant.type(),
          variant,
          (first, second) ->
              new Variant(
                  first.type(),
                  assembler.emitOr(first.mask(), second.mask()),
                  assembler.emitSelect(second.mask(), second.register(), first.register())));
    }
    List<Variant> merged = List.copyOf(variantsByType.values());
    return merged.size() == 1
        ? new Lanes(merged.getFirst().type(), merged.getFirst().register())
        : new Lanes(merged);
  }

  /** With {@code keepsLeftType}, the result is cast as that of a compound assignment is. */
  Lanes applyOperator(Opcode opcode, SimdValue left, SimdValue right, boolean keepsLeftType) {
    List<Variant> rightVariants = requireTypes(right, ScriptType::isNumeric);
    List<Variant> results = new ArrayList<>();
    for (Variant first : requireTypes(left, ScriptType::isNumeric)) {
      for (Variant second : rightVariants) {
        Variant result = applyOperator(opcode, first, second);
        results.add(
            keepsLeftType
                ? new Variant(first.type(), result.mask(), convertVariant(result, first.type()))
                : result);
      }
    }
    return mergeVariants(results);
  }

  private Variant applyOperator(Opcode opcode, Variant first, Variant second) {
    ScriptType type = ScriptType.promoteTypes(first.type(), second.type());
    int mask = assembler.emitAnd(first.mask(), second.mask());
    int right = convertVariant(second, type);
    SimdKernel kernel = isIntegral(type) ? findLongKernel(opcode) : findDoubleKernel(opcode);
    if (kernel == null) {
      assembler.deferLanes(mask);
      return new Variant(type, mask, NO_LANES);
    }
    if (isIntegral(type) && (opcode == Opcode.DIVIDE || opcode == Opcode.REMAINDER)) {
      assembler.deferLanes(
          assembler.emitAnd(mask, assembler.emitKernel(SimdKernel.EQUAL_LONGS, right, NO_LANES)));
    }
    int result = assembler.emitKernel(kernel, convertVariant(first, type), right);
    if (opcode.isComparison()) {
      return new Variant(ScriptType.BOOLEAN, mask, result);
    }
    Variant wide =
        new Variant(isIntegral(type) ? ScriptType.LONG : ScriptType.DOUBLE, mask, result);
    return new Variant(type, mask, convertVariant(wide, type));
  }

  /** Defers the lanes for which {@code value} fails, although nothing may use it. */
  void deferFailures(SimdValue value) {
    if (value instanceof TermFunction function) {
      assembler.deferLanes(matchType(assembler.emitLookup(function), ScriptType.DEF));
    }
  }

  private int matchType(SimdProgram.LookUpTerms lookup, ScriptType type) {
    return assembler.emitKernel(
        SimdKernel.EQUAL_LONGS, lookup.types(), assembler.emitConstant(type.ordinal()));
  }

  private List<Variant> listVariants(SimdValue value) {
    Set<ScriptType> primitiveTypes = EnumSet.range(ScriptType.BOOLEAN, ScriptType.DOUBLE);
    return switch (value) {
      case Lanes lanes -> lanes.variants();
      case Constant constant when primitiveTypes.contains(ScriptType.fromValue(constant.value())) ->
          List.of(
              new Variant(
                  ScriptType.fromValue(constant.value()),
                  ALL_LANES,
                  assembler.emitConstant(encodeValue(constant.value()))));
      case TermFunction function -> {
        SimdProgram.LookUpTerms lookup = assembler.emitLookup(function);
        yield primitiveTypes.stream()
            .map(type -> new Variant(type, matchType(lookup, type), lookup.values()))
            .toList();
      }
      case Constant _, Column _ -> List.of();
    };
  }

  private int convertVariant(Variant variant, ScriptType type) {
    SimdKernel kernel =
        switch (variant.type()) {
          case INT, LONG ->
              switch (type) {
                case INT -> LONG_TO_INT;
                case FLOAT -> LONG_TO_FLOAT;
                case DOUBLE -> SimdKernel.LONG_TO_DOUBLE;
                default -> null;
              };
          default ->
              switch (type) {
                case INT -> DOUBLE_TO_INT;
                case LONG -> DOUBLE_TO_LONG;
                case FLOAT -> DOUBLE_TO_FLOAT;
                default -> null;
              };
        };
    return kernel == null || variant.type() == type
        ? variant.register()
        : assembler.emitKernel(kernel, variant.register(), NO_LANES);
  }

  private static boolean isIntegral(ScriptType type) {
    return type == ScriptType.INT || type == ScriptType.LONG;
  }

  private static @Nullable SimdKernel findLongKernel(Opcode opcode) {
    return switch (opcode) {
      case ADD -> SimdKernel.ADD_LONGS;
      case SUBTRACT -> SimdKernel.SUBTRACT_LONGS;
      case MULTIPLY -> SimdKernel.MULTIPLY_LONGS;
      case DIVIDE -> SimdKernel.fromOperator((left, right) -> right == 0 ? 0 : left / right);
      case REMAINDER -> SimdKernel.fromOperator((left, right) -> right == 0 ? 0 : left % right);
      case BITWISE_AND -> SimdKernel.AND;
      case BITWISE_OR -> SimdKernel.OR;
      case BITWISE_XOR -> SimdKernel.fromOperator((left, right) -> left ^ right);
      case EQUAL -> SimdKernel.EQUAL_LONGS;
      case NOT_EQUAL -> SimdKernel.fromOperator((left, right) -> left != right ? -1 : 0);
      case LESS -> SimdKernel.fromOperator((left, right) -> left < right ? -1 : 0);
      case LESS_OR_EQUAL -> SimdKernel.fromOperator((left, right) -> left <= right ? -1 : 0);
      case GREATER -> SimdKernel.fromOperator((left, right) -> left > right ? -1 : 0);
      case GREATER_OR_EQUAL -> SimdKernel.fromOperator((left, right) -> left >= right ? -1 : 0);
      default -> null;
    };
  }

  private static @Nullable SimdKernel findDoubleKernel(Opcode opcode) {
    return switch (opcode) {
      case ADD -> SimdKernel.ADD_DOUBLES;
      case SUBTRACT -> SimdKernel.SUBTRACT_DOUBLES;
      case MULTIPLY -> SimdKernel.MULTIPLY_DOUBLES;
      case DIVIDE -> SimdKernel.DIVIDE_DOUBLES;
      case REMAINDER -> SimdKernel.fromDoubleOperator((left, right) -> left % right);
      case EQUAL ->
          SimdKernel.fromOperator(
              (left, right) -> longBitsToDouble(left) == longBitsToDouble(right) ? -1 : 0);
      case NOT_EQUAL ->
          SimdKernel.fromOperator(
              (left, right) -> longBitsToDouble(left) != longBitsToDouble(right) ? -1 : 0);
      case LESS ->
          SimdKernel.fromOperator(
              (left, right) -> longBitsToDouble(left) < longBitsToDouble(right) ? -1 : 0);
      case LESS_OR_EQUAL ->
          SimdKernel.fromOperator(
              (left, right) -> longBitsToDouble(left) <= longBitsToDouble(right) ? -1 : 0);
      case GREATER ->
          SimdKernel.fromOperator(
              (left, right) -> longBitsToDouble(left) > longBitsToDouble(right) ? -1 : 0);
      case GREATER_OR_EQUAL ->
          SimdKernel.fromOperator(
              (left, right) -> longBitsToDouble(left) >= longBitsToDouble(right) ? -1 : 0);
      default -> null;
    };
  }
}
