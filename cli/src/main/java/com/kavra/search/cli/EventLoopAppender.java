package com.kavra.search.cli;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.spi.ILoggingEvent;
import io.netty.util.internal.ThreadExecutorMap;

/**
 * Queues the log events of event loops, which must not wait for a slow disk or a full pipe. Other
 * threads write their own, so that a crash loses none of those.
 */
public final class EventLoopAppender extends AsyncAppender {
  @Override
  protected void append(ILoggingEvent event) {
    if (ThreadExecutorMap.currentExecutor() != null) {
      super.append(event);
    } else {
      iteratorForAppenders().forEachRemaining(appender -> appender.doAppend(event));
    }
  }
}
