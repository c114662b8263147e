<configuration>
  <!-- No appender: a test that checks the log attaches its own. -->
  <root level="INFO"/>
</configuration>
