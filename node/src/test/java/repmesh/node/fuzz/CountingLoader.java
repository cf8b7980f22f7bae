package repmesh.node.fuzz;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.Objects;
import java.util.function.Function;

/**
 * Loads the project anew, with a count of {@link Steps} at every call and branch of the core and
 * its tables. Unlike time, that is the same on any machine, however busy. The JDK's tables show
 * through their calls of {@code equals} and {@code compareTo}.
 */
final class CountingLoader extends ClassLoader {
  private static final ClassDesc STEPS = ClassDesc.of(Steps.class.getName());

  private static final CodeTransform COUNTING =
      new CodeTransform() {
        @Override
        public void atStart(CodeBuilder code) {
          code.invokestatic(STEPS, "step", ConstantDescs.MTD_void);
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
          if (element instanceof BranchInstruction) {
            atStart(code);
          }
          if (element instanceof InvokeInstruction call && call.name().equalsString("arraycopy")) {
            code.invokestatic(STEPS, "arraycopy", call.typeSymbol());
          } else {
            code.with(element);
          }
        }
      };

  private final ClassFile classFiles;

  private CountingLoader() {
    super(CountingLoader.class.getClassLoader());
    var hierarchy =
        ClassHierarchyResolver.defaultResolver()
            .orElse(ClassHierarchyResolver.ofResourceParsing(getParent()).cached());
    classFiles = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
  }

  /** A {@link CostTrial} whose steps are counted. */
  @SuppressWarnings("unchecked")
  static Function<String, Bill> trial() {
    try {
      var made = new CountingLoader().loadClass(CostTrial.class.getName()).getDeclaredConstructor();
      made.setAccessible(true);
      return (Function<String, Bill>) made.newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the trial cannot be loaded", e);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    boolean isCounted = name.startsWith("repmesh.core.") || name.startsWith("it.unimi.");
    boolean isShared = name.startsWith(Steps.class.getName()) || name.equals(Bill.class.getName());
    if (isShared || !(isCounted || name.startsWith("repmesh."))) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream file = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes = Objects.requireNonNull(file, name).readAllBytes();
      if (isCounted) {
        bytes =
            classFiles.transformClass(
                classFiles.parse(bytes), ClassTransform.transformingMethodBodies(COUNTING));
      }
      return defineClass(
          name, bytes, 0, bytes.length, getParent().loadClass(name).getProtectionDomain());
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
