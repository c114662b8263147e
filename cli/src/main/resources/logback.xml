<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Control characters are replaced, so that a client's text cannot forge a log line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %replace(%msg){'\p{Cntrl}',' '}%n%replace(%ex){'\n(?!\t|Caused by: |$)',' '}%nopex</pattern>
    </encoder>
  </appender>
  <appender name="event-loop" class="com.kavra.search.cli.EventLoopAppender">
    <queueSize>4096</queueSize>
    <neverBlock>true</neverBlock>
    <appender-ref ref="stderr"/>
  </appender>
  <root level="${KAVRA_LOG_LEVEL:-INFO}">
    <appender-ref ref="event-loop"/>
  </root>
</configuration>
