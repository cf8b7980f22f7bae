package repmesh.core.sync;

/** A learner that is done with a part as soon as it has adopted it. */
interface QuickLearner extends CatchUp.Learner {
  @Override
  default boolean settle() {
    return true;
  }

  @Override
  default boolean isWhole() {
    return true;
  }

  @Override
  default void setFresh(boolean fresh) {}

  @Override
  default long delayMillis() {
    return 0;
  }

  @Override
  default void wholeUntil(long meshMillis) {}

  @Override
  default boolean isCurrent() {
    return true;
  }

  @Override
  default long papersDigest() {
    return 0;
  }
}
