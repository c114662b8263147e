package com.kavra.search.acceptance.limits;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * A Java agent that reports the work of a node to {@link NodeMeter}. One unit is an iteration of a
 * loop or a call of a lambda, in the product or one of its parsing and analysis libraries.
 */
public final class MeteringAgent implements ClassFileTransformer {
  private static final Pattern METERED_CLASS =
      Pattern.compile(
          "(com/kavra/search/(?!acceptance|.*/AccountTotals)|org/apache/lucene/(analysis|util/automaton)/"
              + "|tools/jackson/core/|com/google/re2j/|com/ibm/icu/text/).*"
              + "|io/netty/.*/(SingleThreadIoEventLoop|AbstractEventExecutor)");

  /** The method of {@link NodeMeter} that is called on entry to each of these methods. */
  private static final Map<String, String> HOOKS =
      Map.of(
          "CurrentTask.pollPreemption", "recordPoll",
          "TaskEntry.isExpired", "startStep",
          "TaskEntry.callTask", "startStep",
          "ThreadSerialExecutor.runTask", "startStep",
          "SingleThreadIoEventLoop.runIo", "startStep",
          "AbstractEventExecutor.runTask", "startStep",
          "HeapAccount.addBytes", "sampleAccounts",
          "Cancellation.cancelAll", "recordCancellation");

  /** Like {@link #HOOKS}, with the first argument. */
  private static final Map<String, String> ARGUMENT_HOOKS =
      Map.of("Router.addEndpoints", "recordRoute", "ReadTimeoutException.<init>", "recordTimeout");

  private static final ClassDesc METER = ClassDesc.of(NodeMeter.class.getName());

  private final ClassFile classFile =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader())
                  .cached(ConcurrentHashMap::new)));

  public static void premain(String arguments, Instrumentation instrumentation) {
    instrumentation.addTransformer(new MeteringAgent());
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
    if (loader == null || name == null || !METERED_CLASS.matcher(name).matches()) {
      return null;
    }
    String simpleName = name.substring(name.lastIndexOf('/') + 1);
    try {
      return classFile.transformClass(
          classFile.parse(bytes),
          (builder, element) -> {
            if (element instanceof MethodModel method) {
              builder.transformMethod(
                  method,
                  MethodTransform.transformingCode(
                      new CodeMeter(simpleName + "." + method.methodName().stringValue())));
            } else {
              builder.with(element);
            }
          });
    } catch (RuntimeException e) {
      // The JVM would ignore the exception, and load the class unmetered.
      NodeMeter.addViolation("cannot instrument " + name + ": " + e);
      return null;
    }
  }

  private static final class CodeMeter implements CodeTransform {
    private final String methodName;
    private final Set<Label> passedLabels = new HashSet<>();

    CodeMeter(String methodName) {
      this.methodName = methodName;
    }

    @Override
    public void atStart(CodeBuilder code) {
      if (HOOKS.containsKey(methodName)) {
        code.invokestatic(METER, HOOKS.get(methodName), MTD_void);
      } else if (ARGUMENT_HOOKS.containsKey(methodName)) {
        code.aload(1)
            .invokestatic(
                METER, ARGUMENT_HOOKS.get(methodName), MethodTypeDesc.of(CD_void, CD_Object));
      } else if (methodName.contains(".lambda$")) {
        code.invokestatic(METER, "countWork", MTD_void);
      }
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      if (element instanceof LabelTarget target) {
        passedLabels.add(target.label());
      } else if (element instanceof BranchInstruction branch
          && passedLabels.contains(branch.target())) {
        code.invokestatic(METER, "countWork", MTD_void);
      }
      code.with(element);
    }
  }
}
