package com.kavra.search.benchmark.deployment;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that delays every {@code FileChannel.force} of a running node of any release. It is
 * packaged alone, so it may have no nested class and use only the JDK.
 */
public record SyncDelayAgent(Duration delay) implements ClassFileTransformer {

  /** Replaces the previous delay with {@code delayText}, an ISO-8601 duration. */
  public static void agentmain(String delayText, Instrumentation instrumentation)
      throws ClassNotFoundException, UnmodifiableClassException {
    SyncDelayAgent agent = new SyncDelayAgent(Duration.parse(delayText));
    instrumentation.addTransformer(agent, /* canRetransform= */ true);
    instrumentation.retransformClasses(Class.forName("sun.nio.ch.FileChannelImpl"));
    instrumentation.removeTransformer(agent);
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      String className,
      @Nullable Class<?> redefinedClass,
      ProtectionDomain domain,
      byte[] originalBytes) {
    if (redefinedClass == null || delay.isZero()) {
      return null;
    }
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(originalBytes),
            ClassTransform.transformingMethods(
                method -> method.methodName().equalsString("force"), this::prependDelay));
  }

  private void prependDelay(MethodBuilder method, MethodElement element) {
    if (element instanceof CodeModel originalCode) {
      method.withCode(
          code -> {
            code.loadConstant(delay.toMillis())
                .invokestatic(
                    ClassDesc.of("java.lang.Thread"), "sleep", MethodTypeDesc.ofDescriptor("(J)V"));
            originalCode.forEach(code);
          });
    } else {
      method.with(element);
    }
  }
}
