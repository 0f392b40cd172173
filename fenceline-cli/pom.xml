<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.fenceline</groupId>
    <artifactId>fenceline-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>fenceline-cli</artifactId>
  <properties>
    <!-- In a short test, the optimizing compilers and page faults of 16 JVMs would use most of the CPU. -->
    <it.server.options>-XX:TieredStopAtLevel=1 -Dfenceline.populateHeap=false</it.server.options>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.fenceline</groupId>
      <artifactId>fenceline-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.fenceline</groupId>
      <artifactId>fenceline-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fenceline</groupId>
      <artifactId>fenceline-doubles</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <finalName>fenceline-cli</finalName>
    <plugins>
      <!-- target/lib holds everything that bin/fenceline needs. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <excludeArtifactIds>AmazonCorrettoCryptoProvider,bcprov-jdk18on,fenceline-testkit</excludeArtifactIds>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
          <execution>
            <!-- Replicas, ledger shards and gateways run without this directory. -->
            <id>testkit</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeArtifactIds>fenceline-testkit</includeArtifactIds>
              <outputDirectory>${project.build.directory}/lib/testkit</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <!-- Signed jars take time to verify, and the AOT cache omits their classes: journal/start-up.md. -->
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.2.0</version>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <!-- The jars of an earlier version would come first on the class path. -->
                <delete>
                  <fileset dir="${project.build.directory}/lib" includes="**/fenceline-*.jar" excludes="fenceline-cli.jar,**/*-${project.version}.jar"/>
                </delete>
                <zip destfile="${project.build.directory}/bcprov-unsigned.jar">
                  <zipfileset src="${org.bouncycastle:bcprov-jdk18on:jar}" includes="org/**,META-INF/LICENSE.md"/>
                </zip>
                <zip destfile="${project.build.directory}/accp-unsigned.jar">
                  <zipfileset src="${software.amazon.cryptools:AmazonCorrettoCryptoProvider:jar:linux-x86_64}" excludes="META-INF/PROVIDER.*,META-INF/MANIFEST.MF"/>
                </zip>
                <copy file="${project.build.directory}/accp-unsigned.jar" todir="${project.build.directory}/lib"/>
                <copy file="${project.build.directory}/bcprov-unsigned.jar" todir="${project.build.directory}/lib"/>
                <unzip dest="${project.build.directory}/lib/native" overwrite="false">
                  <fileset dir="${project.build.directory}/lib" includes="accp-*.jar,netty-*-linux-x86_64.jar,rocksdbjni-*.jar"/>
                  <patternset includes="**/libamazon*.so,**/libnetty*.so,librocksdbjni-linux64.so"/>
                  <flattenmapper/>
                </unzip>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${project.build.directory}/lib</outputDirectory>
          <forceCreation>true</forceCreation>
          <archive>
            <manifest>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <argLine>--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow</argLine>
          <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
          <environmentVariables>
            <FENCELINE_SERVER_JAVA_OPTIONS>${it.server.options}</FENCELINE_SERVER_JAVA_OPTIONS>
          </environmentVariables>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
