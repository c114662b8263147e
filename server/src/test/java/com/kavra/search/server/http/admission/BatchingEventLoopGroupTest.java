package com.kavra.search.server.http.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.server.http.InlineScheduler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BatchingEventLoopGroupTest {
  @ParameterizedTest
  @CsvSource({"0, 2", "256, 2", "257, 4"})
  void spareLoopsTakeConnectionsOnlyWhenThereAreMany(long connectionCount, long expectedLoopCount) {
    BatchingEventLoopGroup group =
        new BatchingEventLoopGroup(
            /* usualLoopCount= */ 2,
            /* maxLoopCount= */ 4,
            () -> connectionCount,
            new DefaultThreadFactory("test-loop", /* daemon= */ true),
            NioIoHandler.newFactory(),
            new InlineScheduler(MemoryBudget.createUnlimited()));
    try {
      assertThat(Stream.generate(group::next).limit(8).distinct().count())
          .isEqualTo(expectedLoopCount);
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
