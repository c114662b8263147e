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
  <!-- At DEBUG, the S3 client logs request headers, which hold credentials. -->
  <logger name="software.amazon.awssdk" level="WARN"/>
  <logger name="org.apache.hc" level="WARN"/>
  <root level="${KAVRA_LOG_LEVEL:-INFO}">
    <appender-ref ref="event-loop"/>
  </root>
</configuration>
