{{ config(materialized="incremental", incremental_strategy="append") }}

select id, depot from {{ ref("located") }}
{% if is_incremental() %} where id > (select max(id) from {{ this }}) {% endif %}
