{% snapshot weights %}
{{ config(unique_key="id", strategy="check", check_cols=["kg"]) }}

select id, kg from {{ source("raw", "shipments") }}
{% endsnapshot %}
