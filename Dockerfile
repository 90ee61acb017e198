# docs/operating/operations.md says how to run this image.
FROM maven:3.9-eclipse-temurin-25 AS build
COPY . /src
RUN mvn --batch-mode --quiet --file /src/pom.xml --projects dist --also-make -Dquick -Dmaven.test.skip package \
    && mkdir /opt/viewq \
    && tar --extract --file /src/dist/target/viewq-*.tar.gz --strip-components 1 --directory /opt/viewq

FROM eclipse-temurin:25-jre
COPY --from=build /opt/viewq /opt/viewq
ENV PATH=/opt/viewq/bin:$PATH
RUN viewq warm-up
RUN useradd --system --uid 740 viewq && install --directory --mode 700 --owner viewq /var/lib/viewq
USER viewq
VOLUME /var/lib/viewq
EXPOSE 7400 7401 7402
ENTRYPOINT ["viewq"]
CMD ["node", "/etc/viewq", "--data", "/var/lib/viewq"]
