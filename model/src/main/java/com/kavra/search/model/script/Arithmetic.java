package com.kavra.search.model.script;

/** Java's operators on boxed numbers, with its promotion, overflow and rounding. */
final class Arithmetic {
  private Arithmetic() {}

  static Object negateNumber(Number number) {
    return switch (ScriptType.fromValue(number)) {
      case INT -> -number.intValue();
      case LONG -> -number.longValue();
      case FLOAT -> -number.floatValue();
      default -> -number.doubleValue();
    };
  }

  static boolean compareNumbers(Opcode opcode, Number left, Number right) {
    ScriptType type = promoteOperands(left, right);
    double first = type == ScriptType.FLOAT ? left.floatValue() : left.doubleValue();
    double second = type == ScriptType.FLOAT ? right.floatValue() : right.doubleValue();
    if (type == ScriptType.LONG) {
      first = Long.compare(left.longValue(), right.longValue());
      second = 0;
    }
    return switch (opcode) {
      case LESS -> first < second;
      case LESS_OR_EQUAL -> first <= second;
      case GREATER -> first > second;
      case GREATER_OR_EQUAL -> first >= second;
      default -> first == second;
    };
  }

  /** Narrowing the result of a long or a double gives exactly that of an int or a float. */
  static Object computeBinary(Opcode opcode, Number left, Number right) {
    return switch (promoteOperands(left, right)) {
      case INT -> (int) computeLong(opcode, left.intValue(), right.intValue());
      case LONG -> computeLong(opcode, left.longValue(), right.longValue());
      case FLOAT -> (float) computeDouble(opcode, left.floatValue(), right.floatValue());
      default -> computeDouble(opcode, left.doubleValue(), right.doubleValue());
    };
  }

  static Object shiftBits(Opcode opcode, Number left, Number right) {
    if (promoteOperands(left, right).compareTo(ScriptType.LONG) > 0) {
      throw createBitwiseError();
    }
    int distance = right.intValue();
    if (left instanceof Long bits) {
      return switch (opcode) {
        case SHIFT_LEFT -> bits << distance;
        case SHIFT_RIGHT -> bits >> distance;
        default -> bits >>> distance;
      };
    }
    return switch (opcode) {
      case SHIFT_LEFT -> left.intValue() << distance;
      case SHIFT_RIGHT -> left.intValue() >> distance;
      default -> left.intValue() >>> distance;
    };
  }

  private static ScriptType promoteOperands(Number left, Number right) {
    return ScriptType.promoteTypes(ScriptType.fromValue(left), ScriptType.fromValue(right));
  }

  private static long computeLong(Opcode opcode, long left, long right) {
    if (right == 0 && (opcode == Opcode.DIVIDE || opcode == Opcode.REMAINDER)) {
      throw new ScriptException("integer division by zero");
    }
    return switch (opcode) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> left / right;
      case REMAINDER -> left % right;
      case BITWISE_AND -> left & right;
      case BITWISE_OR -> left | right;
      case BITWISE_XOR -> left ^ right;
      default -> throw new IllegalArgumentException(opcode + " is not a binary operator");
    };
  }

  private static double computeDouble(Opcode opcode, double left, double right) {
    return switch (opcode) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> left / right;
      case REMAINDER -> left % right;
      default -> throw createBitwiseError();
    };
  }

  private static ScriptException createBitwiseError() {
    return new ScriptException("a bitwise operator needs [int] or [long] operands");
  }
}
