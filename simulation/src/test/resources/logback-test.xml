<configuration>
  <conversionRule conversionWord="simulated" class="com.kavra.search.simulation.cluster.TraceConverter"/>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%simulated %logger{0}: %message%n</pattern>
    </encoder>
  </appender>
  <root level="${kavra.trace:-OFF}">
    <appender-ref ref="console"/>
  </root>
</configuration>
