package repmesh.lab.rig;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Every seat but the real node's, speaking the protocol of one core. */
sealed interface SimulatedSeats extends AutoCloseable permits SecondCoreSeats, ThirdCoreSeats {
  /** Call k of n is for the seats of the cells whose numbers leave k when divided by n. */
  TracePlayer.Authors authors(List<Integer> seats);

  /** Starts listening, once every seat has its author. */
  void start();

  /** The real node is ready, and the trace is about to begin. */
  default void open() {}

  /** The seats die after one delay, and start again after the other. */
  void crash(List<Integer> seats, long killMillis, long restartMillis);

  /** Each seat's weight, in thousandths. */
  CompletableFuture<int[]> weights();

  @Override
  void close();
}
